// Compares the cipher that TLS uses with OpenSSL's own. On a CPU without vector AES they are the same.
#include "rpc/aes_gcm_provider.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <algorithm>
#include <optional>
#include <random>

#include "rpc/certificate.h"

namespace shoal {
namespace {

using ByteVector = std::vector<unsigned char>;
using CipherPointer = std::unique_ptr<EVP_CIPHER, OpenSslDeleter<EVP_CIPHER_free>>;

struct Record {
  ByteVector key;
  ByteVector nonce;
  ByteVector header;
  ByteVector content;
  ByteVector tag;

  bool operator==(const Record&) const = default;
};

// Returns no value if the cipher rejects `record`.
std::optional<Record> transform_record(const CipherPointer& cipher, Record record, bool is_encrypting) {
  const std::unique_ptr<EVP_CIPHER_CTX, OpenSslDeleter<EVP_CIPHER_CTX_free>> owner(EVP_CIPHER_CTX_new());
  EVP_CIPHER_CTX* const context = owner.get();
  int size = 0;
  const auto update = [&](unsigned char* output, const ByteVector& input) {
    return EVP_CipherUpdate(context, output, &size, input.data(), static_cast<int>(input.size())) == 1;
  };
  const bool is_accepted =
      EVP_CipherInit(context, cipher.get(), record.key.data(), record.nonce.data(), is_encrypting ? 1 : 0) ==
          1 &&
      (is_encrypting || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, 16, record.tag.data()) == 1) &&
      update(nullptr, record.header) && update(record.content.data(), record.content) &&
      EVP_CipherFinal(context, record.content.data() + size, &size) == 1 &&
      (!is_encrypting || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, 16, record.tag.data()) == 1);
  return is_accepted ? std::optional(std::move(record)) : std::nullopt;
}

class AesGcmProviderTest : public testing::Test {
 protected:
  Record generate_record(std::size_t size) {
    return {generate_bytes(16), generate_bytes(12), generate_bytes(5), generate_bytes(size), ByteVector(16)};
  }

  ByteVector generate_bytes(std::size_t size) {
    ByteVector bytes(size);
    std::ranges::generate(bytes, std::ref(generator_));
    return bytes;
  }

  std::mt19937 generator_{std::random_device()()};
  const CipherPointer cipher_{EVP_CIPHER_fetch(get_tls_library_context(), "AES-128-GCM", kTlsPropertyQuery)};
  const CipherPointer reference_{EVP_CIPHER_fetch(nullptr, "AES-128-GCM", kTlsPropertyQuery)};
};

TEST_F(AesGcmProviderTest, OnlyTheTlsContextHasTheProvider) {
  EXPECT_STREQ(OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher_.get())),
               get_tls_library_context() == nullptr ? "default" : "shoal");
  EXPECT_STREQ(OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(reference_.get())), "default");
}

TEST_F(AesGcmProviderTest, MatchesOpenSslAtEveryRecordSize) {
  for (std::size_t size = 1; size <= 16 * kKiB + 256; size += size < 2 * kKiB || size > 16'000 ? 1 : 13) {
    const Record record = generate_record(size);
    const Record encrypted = transform_record(reference_, record, true).value();
    ASSERT_TRUE(transform_record(cipher_, record, true) == encrypted) << "size=" << size;
    ASSERT_TRUE(transform_record(cipher_, encrypted, false).value().content == record.content)
        << "size=" << size;
  }
}

TEST_F(AesGcmProviderTest, RejectsEveryFlippedBit) {
  const Record encrypted = transform_record(reference_, generate_record(100), true).value();
  for (const auto field : {&Record::key, &Record::nonce, &Record::header, &Record::content, &Record::tag}) {
    for (std::size_t bit_index = 0; bit_index < 8 * (encrypted.*field).size(); ++bit_index) {
      Record damaged = encrypted;
      (damaged.*field)[bit_index / 8] ^= 1U << (bit_index % 8);
      ASSERT_FALSE(transform_record(cipher_, damaged, false)) << "bit_index=" << bit_index;
    }
  }
}

}  // namespace
}  // namespace shoal
