#include "storage/index/key_checksum.h"

#include "base/common/big_endian.h"
#include "base/common/hash.h"

namespace shoal::storage {

void KeyChecksum::add_key(std::string_view key, RecordChecksum record_checksum) {
  if (covers_key(key)) sum += hash_bytes(key, record_checksum);
}

void KeyChecksum::remove_key(std::string_view key, RecordChecksum record_checksum) {
  if (covers_key(key)) sum -= hash_bytes(key, record_checksum);
}

std::string encode_key_checksum(const KeyChecksum& checksum) {
  std::string value;
  append_big_endian(value, checksum.sum);
  return value + checksum.end_key;
}

Result<KeyChecksum> load_key_checksum(IndexReader& index) {
  SHOAL_ASSIGN(const std::optional<std::string> value, index.get(kKeyChecksumKey));
  if (!value) return KeyChecksum();
  if (value->size() < sizeof(std::uint64_t))
    return make_error(ErrorCode::kCorruption, "malformed key checksum: size={}", value->size());
  return KeyChecksum{read_big_endian<std::uint64_t>(*value, 0), value->substr(sizeof(std::uint64_t))};
}

}  // namespace shoal::storage
