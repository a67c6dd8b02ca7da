#include "base/security/credentials.h"

#include <absl/strings/strip.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/core/time.h"
#include "base/net/socket.h"

namespace tracksplit {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::days authority_validity{3650};
/// Tolerates nodes whose clocks are behind.
constexpr std::chrono::seconds backdating = 24h;

/// By TokenScope.
constexpr std::array<std::string_view, 3> main_key_ids{"token", "playback", "admin"};

/// The directory of each role, and the id of the one token key that it needs.
constexpr std::pair<std::string_view, std::string_view> role_key_ids[] = {
    {"coordinator", "admin"}, {"ingest", "token"}, {"merger", ""}, {"video", ""}, {"audio", ""},
    {"edge", "playback"}};

/// The keys of the admin API, and the role that accepts each.
constexpr std::pair<std::string_view, std::string_view> api_key_ids[] = {{"ingest", "token-api"},
                                                                         {"edge", "playback-api"}};

template <class Value>
using Handle = std::unique_ptr<Value, void (*)(Value*)>;

struct Identity {
  Handle<EVP_PKEY> key{nullptr, EVP_PKEY_free};
  Handle<X509> certificate{nullptr, X509_free};
};

void require_condition(bool has_succeeded, const std::string& operation) {
  if (!has_succeeded) throw TlsError("cannot " + operation);
}

std::string read_file(const fs::path& path) {
  std::ifstream file(path);
  if (!file) throw std::system_error(errno, std::generic_category(), "cannot read " + path.string());
  return {std::istreambuf_iterator<char>(file), {}};
}

void write_new_file(const fs::path& path, std::string_view content, mode_t mode) {
  const std::string operation = "cannot create " + path.string();
  const UniqueDescriptor file(
      check_system_call(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode), operation));
  check_system_call(
      write(file.get(), content.data(), content.size()) == std::ssize(content) ? fsync(file.get()) : -1,
      operation);
}

template <class Encoder>
std::string encode_pem(Encoder encode) {
  const Handle<BIO> buffer(BIO_new(BIO_s_mem()), BIO_free_all);
  require_condition(encode(buffer.get()) == 1, "encode PEM");
  char* data = nullptr;
  const long size = BIO_get_mem_data(buffer.get(), &data);
  return {data, static_cast<size_t>(size)};
}

void save_identity(const Identity& identity, const fs::path& certificate_path, const fs::path& key_path) {
  write_new_file(key_path, encode_pem([&](BIO* output) {
                   return PEM_write_bio_PrivateKey(output, identity.key.get(), nullptr, nullptr, 0, nullptr,
                                                   nullptr);
                 }),
                 0600);
  write_new_file(
      certificate_path,
      encode_pem([&](BIO* output) { return PEM_write_bio_X509(output, identity.certificate.get()); }), 0644);
}

Identity load_identity(const fs::path& certificate_path, const fs::path& key_path) {
  const auto open_pem = [](const fs::path& path) {
    Handle<BIO> file(BIO_new_file(path.c_str(), "r"), BIO_free_all);
    require_condition(file != nullptr, "open " + path.string());
    return file;
  };
  Identity identity;
  identity.key.reset(PEM_read_bio_PrivateKey(open_pem(key_path).get(), nullptr, nullptr, nullptr));
  require_condition(identity.key != nullptr, "read " + key_path.string());
  identity.certificate.reset(PEM_read_bio_X509(open_pem(certificate_path).get(), nullptr, nullptr, nullptr));
  require_condition(identity.certificate != nullptr, "read " + certificate_path.string());
  return identity;
}

/// A null `issuer` makes the certificate self-signed.
Identity issue_identity(const std::string& common_name, std::chrono::days validity, const Identity* issuer,
                        const std::vector<std::pair<int, std::string>>& extensions) {
  Identity identity;
  identity.key.reset(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  identity.certificate.reset(X509_new());
  X509* certificate = identity.certificate.get();
  uint64_t serial_number = 0;
  require_condition(identity.key && certificate != nullptr &&
                        RAND_bytes(reinterpret_cast<uint8_t*>(&serial_number), sizeof(serial_number)) == 1,
                    "generate a key");
  if (issuer == nullptr) issuer = &identity;

  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number);
  X509_gmtime_adj(X509_getm_notBefore(certificate), -backdating.count());
  X509_gmtime_adj(X509_getm_notAfter(certificate), validity / 1s);
  X509_set_pubkey(certificate, identity.key.get());
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_UTF8,
                             reinterpret_cast<const uint8_t*>(common_name.c_str()), -1, -1, 0);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get()));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer->certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const Handle<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()),
                                           X509_EXTENSION_free);
    require_condition(extension && X509_add_ext(certificate, extension.get(), -1) == 1,
                      "add the extension " + value);
  }
  require_condition(X509_sign(certificate, issuer->key.get(), EVP_sha256()) > 0, "sign the certificate");
  return identity;
}

std::string format_alternative_names(const std::vector<std::string>& hosts) {
  std::string names = "DNS:localhost,IP:127.0.0.1,IP:::1";
  for (const std::string& host : hosts) {
    const bool is_address = parse_numeric_address(host + ":1") || parse_numeric_address('[' + host + "]:1");
    const bool is_name = !host.empty() && std::ranges::all_of(host, [](unsigned char character) {
      return std::isalnum(character) != 0 || character == '.' || character == '-' || character == '*';
    });
    if (!is_address && !is_name)
      throw std::invalid_argument(fmt::format("host \"{}\" is neither a host name nor an IP address", host));
    names += (is_address ? ",IP:" : ",DNS:") + host;
  }
  return names;
}

void create_private_directory(const fs::path& path) {
  if (fs::create_directories(path)) fs::permissions(path, fs::perms::owner_all);
}

/// Creates the files NAME.crt and NAME.key in `directory` if they are missing.
Identity open_authority(const fs::path& directory, const std::string& name, const std::string& common_name) {
  const fs::path certificate_path = directory / (name + ".crt");
  const fs::path key_path = directory / (name + ".key");
  if (!fs::exists(certificate_path)) {
    create_private_directory(directory);
    save_identity(issue_identity(common_name, authority_validity, nullptr,
                                 {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                  {NID_key_usage, "critical,keyCertSign"},
                                  {NID_subject_key_identifier, "hash"}}),
                  certificate_path, key_path);
  }
  return load_identity(certificate_path, key_path);
}

fs::path get_key_path(const fs::path& directory, std::string_view key_id) {
  return directory / fmt::format("{}.key", key_id);
}

void create_missing_token_key(const fs::path& directory, std::string_view key_id) {
  if (fs::exists(get_key_path(directory, key_id))) return;
  std::array<uint8_t, 32> key{};
  require_condition(RAND_priv_bytes(key.data(), key.size()) == 1, "generate a token key");
  write_new_file(get_key_path(directory, key_id), fmt::format("{:02x}\n", fmt::join(key, "")), 0600);
}

}  // namespace

std::vector<std::string> Credentials::list_key_ids(TokenScope scope) const {
  std::vector<std::string> key_ids;
  for (const fs::directory_entry& file : fs::directory_iterator(directory_)) {
    const std::string key_id = file.path().stem();
    if (file.path().extension() == ".key" &&
        key_id.substr(0, key_id.find('-')) == main_key_ids.at(to_integer(scope)))
      key_ids.push_back(key_id);
  }
  std::ranges::sort(key_ids);
  return key_ids;
}

std::vector<std::string> Credentials::list_accepted_key_ids(TokenScope scope) const {
  std::vector<std::string> key_ids = list_key_ids(scope);
  // Whoever may admit publishers may admit viewers too.
  if (scope == TokenScope::playback)
    std::ranges::copy(list_key_ids(TokenScope::publish), std::back_inserter(key_ids));
  return key_ids;
}

TokenKey Credentials::load_token_key(const std::string& key_id) const {
  const std::string content = read_file(get_key_path(directory_, key_id));
  // An editor may have added a byte order mark or a carriage return, which must not change the key.
  const absl::string_view text = absl::StripAsciiWhitespace(absl::StripPrefix(content, "\xEF\xBB\xBF"));
  TokenKey key{key_id, std::string(absl::StripAsciiWhitespace(text.substr(0, text.find('\n'))))};
  if (key.secret.size() < text.size() && (key.secret.starts_with('#') || key.secret.starts_with("-----"))) {
    throw std::invalid_argument(fmt::format(
        "the token key {:?} starts with a comment or a PEM header; its first line must be the secret",
        key_id));
  }
  require_key_size(key);
  return key;
}

TokenSigner Credentials::load_token_signer(TokenScope scope, const std::string& key_id) const {
  std::vector<TokenKey> keys;
  for (const std::string& id : list_accepted_key_ids(scope)) {
    if (key_id.empty() || id == key_id) keys.push_back(load_token_key(id));
  }
  if (keys.empty()) {
    throw std::runtime_error(
        fmt::format("{} has no key {}.key for tokens of this scope; see 'tracksplit credentials'",
                    directory_.string(), key_id.empty() ? main_key_ids.at(to_integer(scope)) : key_id));
  }
  return {scope, std::move(keys)};
}

void create_credentials(const CredentialsRequest& request) {
  const std::string alternative_names = format_alternative_names(request.hosts);
  const Identity authority = open_authority(request.authority_directory, "ca", "Tracksplit authority");
  const Identity etcd_authority =
      open_authority(request.authority_directory, "etcd-ca", "Tracksplit etcd authority");
  const auto copy_key = [&](const fs::path& directory, std::string_view key_id) {
    create_missing_token_key(request.authority_directory, key_id);
    write_new_file(get_key_path(directory, key_id),
                   read_file(get_key_path(request.authority_directory, key_id)), 0600);
  };
  const auto write_tls_files = [&](const TlsFiles& files, std::string_view holder, const Identity& issuer) {
    write_new_file(files.authority, read_file(request.authority_directory / files.authority.filename()),
                   0644);
    save_identity(issue_identity(format_certificate_name(holder), request.validity, &issuer,
                                 {{NID_basic_constraints, "critical,CA:FALSE"},
                                  {NID_key_usage, "critical,digitalSignature"},
                                  {NID_ext_key_usage, "serverAuth,clientAuth"},
                                  {NID_authority_key_identifier, "keyid"},
                                  {NID_subject_alt_name, alternative_names}}),
                  files.certificate, files.key);
  };
  const auto write_directory = [&](const fs::path& directory, std::string_view holder,
                                   std::span<const std::string_view> key_ids) {
    create_private_directory(directory);
    write_tls_files(Credentials(directory).get_tls_files(), holder, authority);
    for (const std::string_view key_id : key_ids) copy_key(directory, key_id);
  };
  write_directory(request.output_directory, "operator", main_key_ids);
  for (const auto& [role, key_id] : role_key_ids)
    write_directory(request.output_directory / role, role, std::span(&key_id, key_id.empty() ? 0 : 1));
  write_tls_files(Credentials(request.output_directory / "coordinator").get_etcd_tls_files(), "etcd",
                  etcd_authority);
  if (!request.has_api_keys) return;
  for (const auto& [role, key_id] : api_key_ids) {
    for (const std::string_view holder : {role, {"coordinator"}, {""}})
      copy_key(request.output_directory / holder, key_id);
  }
}

}  // namespace tracksplit
