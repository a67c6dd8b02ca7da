// The other side of each session is OpenSSL's own record layer.

#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include <random>

#include "app/launcher/temporary_directory.h"
#include "base/security/credentials.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

struct Variant {
  const char* suite;
  bool is_session_server;
  const char* cipher_module;
};

class TlsRecordLayerTest : public testing::TestWithParam<Variant> {
 protected:
  TlsRecordLayerTest() {
    SSL_CTX_use_certificate_chain_file(peer_context_.get(), files_.certificate.c_str());
    SSL_CTX_use_PrivateKey_file(peer_context_.get(), files_.key.c_str(), SSL_FILETYPE_PEM);
    SSL_CTX_set_ciphersuites(peer_context_.get(), GetParam().suite);
    reset_connection();
  }

  static TlsFiles create_files(const std::filesystem::path& root) {
    create_credentials({root / "authority", root / "keys"});
    return Credentials(root / "keys").get_tls_files();
  }

  void reset_connection() {
    session_.emplace(context_, GetParam().is_session_server ? "" : "localhost:1");
    peer_.reset(SSL_new(peer_context_.get()), SSL_free);
    SSL_set_bio(peer_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    GetParam().is_session_server ? SSL_set_connect_state(peer_.get()) : SSL_set_accept_state(peer_.get());
  }

  void establish_connection() {
    for (int flight = 0; flight < 3; ++flight) {
      EXPECT_EQ(read_at_peer(), "");
      EXPECT_EQ(decrypt_in_pieces(take_peer_output()), "");
    }
    ASSERT_TRUE(session_->is_established());
  }

  std::string generate_text(size_t size) {
    std::string text(size, 0);
    // Many zeros, which must not be taken for padding.
    for (char& byte : text) byte = static_cast<char>(random_() % 3);
    return text;
  }

  std::string take_peer_output() const {
    std::string output(BIO_pending(SSL_get_wbio(peer_.get())), 0);
    BIO_read(SSL_get_wbio(peer_.get()), output.data(), static_cast<int>(output.size()));
    return output;
  }

  std::string write_at_peer(const std::string& text) const {
    EXPECT_EQ(SSL_write(peer_.get(), text.data(), static_cast<int>(text.size())), std::ssize(text));
    return take_peer_output();
  }

  std::string read_at_peer() {
    const Bytes input = session_->get_output().take_all();
    BIO_write(SSL_get_rbio(peer_.get()), input.data(), static_cast<int>(input.size()));
    std::string text;
    std::array<char, 4096> buffer{};
    for (size_t size = 0; SSL_read_ex(peer_.get(), buffer.data(), buffer.size(), &size) == 1;)
      text.append(buffer.data(), size);
    return text;
  }

  /// Splits the input and the two output buffers at random. The buffers have the least permitted size.
  std::string decrypt_in_pieces(std::string_view input) {
    std::string text;
    while (!input.empty()) {
      const Bytes piece =
          Bytes::copy_from(input.substr(0, 1 + random_() % (random_() % 2 == 0 ? 7 : 40'000)));
      input.remove_prefix(piece.size());
      const size_t capacity =
          piece.size() + std::min(session_->get_buffered_size(), TlsSession::max_record_size);
      std::vector<uint8_t> first(random_() % (capacity + 1));
      std::vector<uint8_t> second(capacity - first.size());
      const size_t size = session_->decrypt(piece, first, second);
      first.insert(first.end(), second.begin(), second.end());
      text.append(reinterpret_cast<const char*>(first.data()), size);
    }
    return text;
  }

  void expect_exchange(size_t size) {
    const std::string text = generate_text(size);
    EXPECT_TRUE(decrypt_in_pieces(write_at_peer(text)) == text) << size;
    ByteQueue slices;
    for (size_t offset = 0; offset < size; offset = slices.size())
      slices.append_shared(
          Bytes::copy_from(text.substr(offset, 1 + random_() % (random_() % 2 == 0 ? 20 : 30'000))));
    session_->encrypt(slices, SIZE_MAX);
    EXPECT_TRUE(read_at_peer() == text) << size;
  }

  std::minstd_rand random_{1};
  TemporaryDirectory directory_;
  TlsFiles files_ = create_files(directory_.get_path());
  TlsContext context_{GetParam().is_session_server ? TlsUsage::server : TlsUsage::client, files_, 1,
                      GetParam().cipher_module};
  std::shared_ptr<SSL_CTX> peer_context_{SSL_CTX_new(TLS_method()), SSL_CTX_free};
  std::shared_ptr<SSL> peer_;
  std::optional<TlsSession> session_;
};

TEST_P(TlsRecordLayerTest, ExchangesDataOfAnySizeWithPaddingAndKeyUpdates) {
  establish_connection();
  for (const size_t padding : {0, 512}) {
    SSL_set_block_padding(peer_.get(), padding);
    for (const size_t size : {1, 15, 16, 17, 1000, 16'383, 16'384, 16'385, 131'072, 300'000})
      expect_exchange(size);
    for (const int type : {SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
      ASSERT_EQ(SSL_key_update(peer_.get(), type), 1);
      expect_exchange(131'072);
    }
  }
}

TEST_P(TlsRecordLayerTest, AnswersARequestForNewKeysOnce) {
  establish_connection();
  const auto measure_next_write = [&] {
    ByteQueue plaintext;
    plaintext.append("x", 1);
    session_->encrypt(plaintext, SIZE_MAX);
    const size_t size = session_->get_output().size();
    EXPECT_EQ(read_at_peer(), "x");
    return size;
  };
  SSL_key_update(peer_.get(), SSL_KEY_UPDATE_REQUESTED);
  decrypt_in_pieces(write_at_peer("x"));
  EXPECT_EQ(measure_next_write(), 27 + 23);
  EXPECT_EQ(measure_next_write(), 23);
}

TEST_P(TlsRecordLayerTest, RejectsDamagedReplayedAndReorderedRecords) {
  // Bytes 3 and 4 hold the length; a longer one only leaves the record incomplete.
  for (const size_t index : {0, 1, 2, 5, 10, 12, 13, 28}) {
    reset_connection();
    establish_connection();
    std::string record = write_at_peer("message");
    record.at(index) ^= 1;
    EXPECT_THROW(decrypt_in_pieces(record), TlsError) << index;
    read_at_peer();
    EXPECT_NE(SSL_get_shutdown(peer_.get()) & SSL_RECEIVED_SHUTDOWN, 0) << "no alert arrived";
  }
  for (const bool is_replay : {false, true}) {
    reset_connection();
    establish_connection();
    const std::string first = write_at_peer("first");
    const std::string second = write_at_peer("second");
    EXPECT_THAT([&] { decrypt_in_pieces(is_replay ? first + first : second); },
                ThrowsMessage<TlsError>(HasSubstr("bad record mac")));
  }
}

TEST_P(TlsRecordLayerTest, RejectsImpossibleRecordSizesAndFloodsOfKeyUpdates) {
  for (const std::string& header :
       {std::string("\x17\x03\x03\x40\x12"), std::string("\x17\x03\x03\x00\x10", 5)}) {
    reset_connection();
    establish_connection();
    EXPECT_THROW(decrypt_in_pieces(header), TlsError);
  }
  reset_connection();
  establish_connection();
  std::string input;
  for (int count = 0; count < 100; ++count) {
    SSL_key_update(peer_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    input += write_at_peer("x");
  }
  std::vector<uint8_t> plaintext(input.size());
  EXPECT_THROW(session_->decrypt(Bytes::copy_from(input), plaintext), TlsError);
}

TEST_P(TlsRecordLayerTest, IgnoresInputAfterACloseNotifyAndAnswersIt) {
  establish_connection();
  std::string input = write_at_peer("last");
  SSL_shutdown(peer_.get());
  input += take_peer_output();
  EXPECT_EQ(decrypt_in_pieces(input + "trailing bytes"), "last");
  EXPECT_TRUE(session_->has_received_close_notify());
  session_->answer_close_notify();
  read_at_peer();
  EXPECT_EQ(SSL_shutdown(peer_.get()), 1);
}

TEST_P(TlsRecordLayerTest, ContinuesAfterAResumedHandshake) {
  establish_connection();
  expect_exchange(10);
  const std::shared_ptr<SSL_SESSION> ticket(SSL_SESSION_dup(SSL_get0_session(peer_.get())), SSL_SESSION_free);
  reset_connection();
  if (GetParam().is_session_server) SSL_set_session(peer_.get(), ticket.get());
  establish_connection();
  EXPECT_TRUE(session_->is_resumed());
  expect_exchange(20'000);
}

TEST_P(TlsRecordLayerTest, LeavesShortRecordsAndTls12ToOpenSsl) {
  if (GetParam().is_session_server)
    SSL_set_tlsext_max_fragment_length(peer_.get(), TLSEXT_max_fragment_length_512);
  establish_connection();
  expect_exchange(20'000);

  SSL_CTX_set_min_proto_version(context_.get_handle(), TLS1_2_VERSION);
  SSL_CTX_set_max_proto_version(context_.get_handle(), TLS1_2_VERSION);
  reset_connection();
  establish_connection();
  EXPECT_EQ(SSL_version(peer_.get()), TLS1_2_VERSION);
  expect_exchange(20'000);
}

INSTANTIATE_TEST_SUITE_P(Suites, TlsRecordLayerTest,
                         testing::Values(Variant{"TLS_AES_128_GCM_SHA256", true, AES_GCM_PROVIDER_PATH},
                                         Variant{"TLS_AES_128_GCM_SHA256", false, ""},
                                         Variant{"TLS_AES_256_GCM_SHA384", false, AES_GCM_PROVIDER_PATH},
                                         Variant{"TLS_CHACHA20_POLY1305_SHA256", true,
                                                 AES_GCM_PROVIDER_PATH}),
                         [](const auto& info) {
                           return std::string(info.param.suite) +
                                  (info.param.is_session_server ? "_server" : "_client");
                         });

}  // namespace
}  // namespace tracksplit
