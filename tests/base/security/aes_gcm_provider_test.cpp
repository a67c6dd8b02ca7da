#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <random>

#include "app/launcher/temporary_directory.h"
#include "base/security/credentials.h"

namespace tracksplit {
namespace {

using Buffer = std::vector<uint8_t>;
using CipherContext = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;

struct Record {
  Buffer nonce, header, content, tag;

  bool operator==(const Record&) const = default;
};

/// Encrypts or decrypts in place, with the calls that OpenSSL makes for a TLS 1.3 record.
bool process_record(const CipherContext& pointer, Record& record) {
  EVP_CIPHER_CTX* context = pointer.get();
  const bool is_encrypting = EVP_CIPHER_CTX_is_encrypting(context) == 1;
  int size = 0;
  return EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, record.nonce.data(), -1) == 1 &&
         (is_encrypting || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, 16, record.tag.data()) == 1) &&
         EVP_CipherUpdate(context, nullptr, &size, record.header.data(), record.header.size()) == 1 &&
         EVP_CipherUpdate(context, record.content.data(), &size, record.content.data(),
                          record.content.size()) == 1 &&
         EVP_CipherFinal_ex(context, nullptr, &size) == 1 &&
         (!is_encrypting || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, 16, record.tag.data()) == 1);
}

Buffer transfer_output(TlsSession& sender, TlsSession& receiver) {
  Buffer ciphertext;
  for (const Bytes& slice : sender.get_output().get_slices())
    ciphertext.insert(ciphertext.end(), slice.begin(), slice.end());
  sender.get_output().consume(ciphertext.size());
  Buffer plaintext(ciphertext.size() + TlsSession::max_record_size);
  plaintext.resize(receiver.decrypt(ciphertext, plaintext));
  return plaintext;
}

class AesGcmProviderTest : public testing::Test {
 protected:
  static TlsFiles create_files(const std::filesystem::path& root) {
    create_credentials({root / "authority", root / "keys"});
    return Credentials(root / "keys").get_tls_files();
  }
  CipherContext create_cipher(const char* properties, const Buffer& key, int is_encrypting) {
    CipherContext context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
    EVP_CIPHER* cipher =
        EVP_CIPHER_fetch(library_.get(), key.size() == 16 ? SN_aes_128_gcm : SN_aes_256_gcm, properties);
    EXPECT_EQ(EVP_CipherInit_ex(context.get(), cipher, nullptr, key.data(), nullptr, is_encrypting), 1);
    EVP_CIPHER_free(cipher);
    return context;
  }
  Buffer generate_bytes(size_t size) {
    Buffer bytes(size);
    std::ranges::generate(bytes, std::ref(random_));
    return bytes;
  }
  Record generate_record(size_t size) {
    return {generate_bytes(12), generate_bytes(5), generate_bytes(size), Buffer(16)};
  }

  std::shared_ptr<OSSL_LIB_CTX> library_{OSSL_LIB_CTX_new(), OSSL_LIB_CTX_free};
  std::shared_ptr<OSSL_PROVIDER> provider_{OSSL_PROVIDER_try_load(library_.get(), AES_GCM_PROVIDER_PATH, 1),
                                           OSSL_PROVIDER_unload};
  std::minstd_rand random_{1};
  TemporaryDirectory directory_;
  TlsFiles files_ = create_files(directory_.get_path());
  TlsContext server_context_{TlsUsage::server, files_, 1, AES_GCM_PROVIDER_PATH};
};

TEST_F(AesGcmProviderTest, AgreesWithOpenSslForRecordsOfAnySize) {
  for (const size_t key_size : {16, 32}) {
    const Buffer key = generate_bytes(key_size);
    const CipherContext reference = create_cipher("provider=default", key, 1);
    const CipherContext encryptor = create_cipher("provider=tracksplit", key, 1);
    const CipherContext decryptor = create_cipher("provider=tracksplit", key, 0);
    for (size_t size = 1; size <= TlsSession::max_record_size + 256; size += size < 2048 ? 1 : 37) {
      const Record plaintext = generate_record(size);
      Record expected = plaintext;
      Record record = plaintext;
      ASSERT_TRUE(process_record(reference, expected) && process_record(encryptor, record));
      ASSERT_TRUE(record == expected) << size;
      ASSERT_TRUE(process_record(decryptor, record) && record.content == plaintext.content) << size;
    }
  }
}

TEST_F(AesGcmProviderTest, RejectsEveryDamagedByte) {
  const Buffer key = generate_bytes(16);
  Record record = generate_record(100);
  ASSERT_TRUE(process_record(create_cipher("provider=default", key, 1), record));
  const CipherContext decryptor = create_cipher("provider=tracksplit", key, 0);
  for (const auto field : {&Record::nonce, &Record::header, &Record::content, &Record::tag}) {
    for (size_t index = 0; index < (record.*field).size(); ++index) {
      Record damaged = record;
      (damaged.*field)[index] ^= 1;
      ASSERT_FALSE(process_record(decryptor, damaged));
    }
  }
  EXPECT_TRUE(process_record(decryptor, record));
}

TEST_F(AesGcmProviderTest, ServesAClientThatUsesOpenSslAlone) {
  TlsSession server(server_context_, "");
  TlsSession client(TlsContext(TlsUsage::client, files_), "localhost:1");
  transfer_output(client, server);
  transfer_output(server, client);
  const Buffer message = generate_bytes(70'000);
  for (const auto& [sender, receiver] : {std::pair(&client, &server), std::pair(&server, &client)}) {
    ByteQueue plaintext;
    plaintext.append(message.data(), message.size());
    sender->encrypt(plaintext, SIZE_MAX);
    EXPECT_TRUE(transfer_output(*sender, *receiver) == message);
  }
}

TEST_F(AesGcmProviderTest, MissingModuleIsAnError) {
  EXPECT_THROW(TlsContext(TlsUsage::server, files_, 1, directory_.get_path() / "missing.so"), TlsError);
}

}  // namespace
}  // namespace tracksplit
