#include "rpc/aes_gcm_provider.h"

#ifdef __x86_64__

#define NO_COMPAT_IMB_API_053  // Its macros collide with OpenSSL's names.
#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/decoder.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>
#include <openssl/provider.h>

#include <array>
#include <cstring>
#include <memory>
#include <new>
#include <string_view>
#include <utility>

#include "rpc/certificate.h"

namespace shoal {
namespace {

constexpr std::size_t kKeySize = 16;
constexpr std::size_t kNonceSize = 12;
constexpr std::size_t kTagSize = 16;

struct Cipher {
  // A message passes these in order. Each needs a new nonce, and has its associated data in one piece.
  enum class Stage : std::uint8_t { kNoNonce, kAssociatedData, kContent, kFinished };

  alignas(64) gcm_key_data key{};
  gcm_context_data message{};
  const IMB_MGR* functions = nullptr;
  std::array<unsigned char, kNonceSize> nonce{};
  std::array<unsigned char, kTagSize> tag{};  // For decryption, the expected one.
  Stage stage = Stage::kNoNonce;
  bool has_key = false;
  bool has_expected_tag = false;
  bool is_encrypting = false;
};

void* create_cipher(void* provider_context) {
  return new (std::nothrow) Cipher{.functions = static_cast<const IMB_MGR*>(provider_context)};
}

void destroy_cipher(void* context) {
  OPENSSL_cleanse(context, sizeof(Cipher));
  delete static_cast<Cipher*>(context);
}

int get_algorithm_parameters(OSSL_PARAM* parameter) {
  for (; parameter != nullptr && parameter->key != nullptr; ++parameter) {
    const std::string_view name = parameter->key;
    std::size_t value = 0;
    if (name == OSSL_CIPHER_PARAM_IVLEN) value = kNonceSize;
    if (name == OSSL_CIPHER_PARAM_KEYLEN) value = kKeySize;
    if (name == OSSL_CIPHER_PARAM_AEAD_TAGLEN) value = kTagSize;
    if (name == OSSL_CIPHER_PARAM_MODE) value = EVP_CIPH_GCM_MODE;
    if (name == OSSL_CIPHER_PARAM_BLOCK_SIZE || name == OSSL_CIPHER_PARAM_AEAD ||
        name == OSSL_CIPHER_PARAM_CUSTOM_IV)
      value = 1;
    if (value != 0 && OSSL_PARAM_set_size_t(parameter, value) != 1) return 0;
  }
  return 1;
}

int get_cipher_parameters(void* context, OSSL_PARAM* parameters) {
  const auto& cipher = *static_cast<Cipher*>(context);
  if (OSSL_PARAM* const tag = OSSL_PARAM_locate(parameters, OSSL_CIPHER_PARAM_AEAD_TAG)) {
    if (!cipher.is_encrypting || cipher.stage != Cipher::Stage::kFinished ||
        OSSL_PARAM_set_octet_string(tag, cipher.tag.data(), kTagSize) != 1)
      return 0;
  }
  return get_algorithm_parameters(parameters);
}

int set_cipher_parameters(void* context, const OSSL_PARAM* parameters) {
  auto& cipher = *static_cast<Cipher*>(context);
  if (const OSSL_PARAM* const nonce_size = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_IVLEN)) {
    if (std::size_t size = 0; OSSL_PARAM_get_size_t(nonce_size, &size) != 1 || size != kNonceSize) return 0;
  }
  const OSSL_PARAM* const tag = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_AEAD_TAG);
  if (tag == nullptr) return 1;
  if (tag->data_size != kTagSize) return 0;
  if (tag->data == nullptr) return 1;  // It only announces the size.
  if (cipher.is_encrypting) return 0;
  std::memcpy(cipher.tag.data(), tag->data, kTagSize);
  cipher.has_expected_tag = true;
  return 1;
}

template <bool kIsEncrypting>
int start_message(void* context, const unsigned char* key, std::size_t key_size, const unsigned char* nonce,
                  std::size_t nonce_size, const OSSL_PARAM* parameters) {
  auto& cipher = *static_cast<Cipher*>(context);
  cipher.stage = Cipher::Stage::kNoNonce;
  cipher.is_encrypting = kIsEncrypting;
  cipher.has_expected_tag = false;
  if (key != nullptr) {
    if (key_size != kKeySize) return 0;
    cipher.functions->gcm128_pre(key, &cipher.key);
    cipher.has_key = true;
  }
  if (nonce != nullptr) {
    if (nonce_size != kNonceSize || !cipher.has_key) return 0;
    std::memcpy(cipher.nonce.data(), nonce, kNonceSize);
    cipher.stage = Cipher::Stage::kAssociatedData;
  }
  return set_cipher_parameters(context, parameters);
}

// Without `output`, `input` is the associated data.
int update_message(void* context, unsigned char* output, std::size_t* output_size,
                   std::size_t output_capacity, const unsigned char* input, std::size_t input_size) {
  auto& cipher = *static_cast<Cipher*>(context);
  if (output == nullptr) {
    if (cipher.stage != Cipher::Stage::kAssociatedData) return 0;
    cipher.functions->gcm128_init(&cipher.key, &cipher.message, cipher.nonce.data(), input, input_size);
    cipher.stage = Cipher::Stage::kContent;
  } else {
    if (cipher.stage != Cipher::Stage::kContent || output_capacity < input_size) return 0;
    const auto update =
        cipher.is_encrypting ? cipher.functions->gcm128_enc_update : cipher.functions->gcm128_dec_update;
    update(&cipher.key, &cipher.message, output, input, input_size);
  }
  *output_size = input_size;
  return 1;
}

int finish_message(void* context, unsigned char* /*output*/, std::size_t* output_size,
                   std::size_t /*output_capacity*/) {
  auto& cipher = *static_cast<Cipher*>(context);
  if (cipher.stage != Cipher::Stage::kContent) return 0;
  cipher.stage = Cipher::Stage::kFinished;
  *output_size = 0;
  if (cipher.is_encrypting) {
    cipher.functions->gcm128_enc_finalize(&cipher.key, &cipher.message, cipher.tag.data(), kTagSize);
    return 1;
  }
  std::array<unsigned char, kTagSize> tag{};
  cipher.functions->gcm128_dec_finalize(&cipher.key, &cipher.message, tag.data(), kTagSize);
  return cipher.has_expected_tag && CRYPTO_memcmp(tag.data(), cipher.tag.data(), kTagSize) == 0 ? 1 : 0;
}

OSSL_DISPATCH make_dispatch_entry(int function_id, auto* function) {
  return {function_id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* query_operation(void* /*provider_context*/, int operation_id, int* must_not_cache) {
  static const std::array kFunctions = {
      make_dispatch_entry(OSSL_FUNC_CIPHER_NEWCTX, create_cipher),
      make_dispatch_entry(OSSL_FUNC_CIPHER_FREECTX, destroy_cipher),
      make_dispatch_entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, start_message<true>),
      make_dispatch_entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, start_message<false>),
      make_dispatch_entry(OSSL_FUNC_CIPHER_UPDATE, update_message),
      make_dispatch_entry(OSSL_FUNC_CIPHER_FINAL, finish_message),
      make_dispatch_entry(OSSL_FUNC_CIPHER_GET_PARAMS, get_algorithm_parameters),
      make_dispatch_entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_cipher_parameters),
      make_dispatch_entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_cipher_parameters),
      OSSL_DISPATCH()};
  static const std::array kCiphers = {
      OSSL_ALGORITHM{"AES-128-GCM:id-aes128-GCM", "provider=shoal", kFunctions.data(), nullptr},
      OSSL_ALGORITHM()};
  *must_not_cache = 0;
  return operation_id == OSSL_OP_CIPHER ? kCiphers.data() : nullptr;
}

// The manager serves only as a table of functions, so all threads share it.
int initialize_provider(const OSSL_CORE_HANDLE* /*handle*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** functions, void** provider_context) {
  static const std::array kFunctions = {
      make_dispatch_entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, query_operation), OSSL_DISPATCH()};
  std::unique_ptr<IMB_MGR, OpenSslDeleter<free_mb_mgr>> manager(alloc_mb_mgr(0));
  if (!manager) return 0;
  init_mb_mgr_avx512(manager.get());
  if ((manager->features & IMB_FEATURE_SELF_TEST_PASS) == 0) return 0;
  *functions = kFunctions.data();
  *provider_context = manager.release();
  return 1;
}

// OpenSSL builds a context's table of an operation at its first use, and leaves it incomplete for good if an
// allocation fails meanwhile. So that must not happen in a handshake, after the caller's check for memory.
void build_algorithm_tables(OSSL_LIB_CTX* context) {
  const auto ignore_algorithm = [](auto* /*algorithm*/, void* /*argument*/) {};
  EVP_CIPHER_do_all_provided(context, ignore_algorithm, nullptr);
  EVP_KDF_do_all_provided(context, ignore_algorithm, nullptr);
  EVP_KEYEXCH_do_all_provided(context, ignore_algorithm, nullptr);
  EVP_KEYMGMT_do_all_provided(context, ignore_algorithm, nullptr);
  EVP_MAC_do_all_provided(context, ignore_algorithm, nullptr);
  EVP_MD_do_all_provided(context, ignore_algorithm, nullptr);
  EVP_RAND_do_all_provided(context, ignore_algorithm, nullptr);
  EVP_SIGNATURE_do_all_provided(context, ignore_algorithm, nullptr);
  OSSL_DECODER_do_all_provided(context, ignore_algorithm, nullptr);
}

OSSL_LIB_CTX* create_library_context() {
  // Only the compiler's check also requires that the kernel has enabled the registers.
  if (!__builtin_cpu_supports("avx512f") ||
      (imb_get_feature_flags() & IMB_CPUFLAGS_AVX512_T2) != IMB_CPUFLAGS_AVX512_T2 ||
      EVP_default_properties_is_fips_enabled(nullptr) == 1)
    return nullptr;
  std::unique_ptr<OSSL_LIB_CTX, OpenSslDeleter<OSSL_LIB_CTX_free>> context(OSSL_LIB_CTX_new());
  const bool is_loaded = context && OSSL_PROVIDER_load(context.get(), "default") != nullptr &&
                         OSSL_PROVIDER_add_builtin(context.get(), "shoal", initialize_provider) == 1 &&
                         OSSL_PROVIDER_load(context.get(), "shoal") != nullptr;
  if (!is_loaded) return nullptr;
  build_algorithm_tables(context.get());
  build_algorithm_tables(nullptr);  // The credential's keys are in the default context.
  return context.release();
}

}  // namespace

OSSL_LIB_CTX* get_tls_library_context() {
  // Never destroyed, since connections may be in use during the exit of the process.
  static OSSL_LIB_CTX* const kContext = create_library_context();
  return kContext;
}

}  // namespace shoal

#else

OSSL_LIB_CTX* shoal::get_tls_library_context() { return nullptr; }

#endif
