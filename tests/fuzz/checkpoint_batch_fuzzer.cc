// The input is a checkpoint batch without its checksum. A batch that is accepted must encode to itself.
#include <cstdint>

#include "base/common/big_endian.h"
#include "base/common/hash.h"
#include "storage/state_batch.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::string content(reinterpret_cast<const char*>(data), size);
  shoal::append_big_endian(content, shoal::hash_bytes(content));
  const shoal::Bytes input(std::move(content));
  const auto records = shoal::storage::decode_records(input);
  SHOAL_CHECK(!records || shoal::storage::encode_records(*records) == input);
  return 0;
}
