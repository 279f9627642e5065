// Gives OpenSSL the AES-128-GCM of the intel-ipsec-mb library. It uses the vector AES instructions, which
// OpenSSL 3.0 does not, and is over four times as fast (journal/aes-gcm.md).
#pragma once

#include <openssl/types.h>

namespace shoal {

// Selects that implementation in a library context that has it.
constexpr const char* kTlsPropertyQuery = "?provider=shoal";

// Returns a library context with OpenSSL's default algorithms and that cipher, which supports only the nonce
// and tag sizes of TLS 1.3. The application's own use of OpenSSL is unaffected. Returns null, which denotes
// the default context, if the CPU lacks the instructions or OpenSSL is in FIPS mode. Thread-safe.
OSSL_LIB_CTX* get_tls_library_context();

}  // namespace shoal
