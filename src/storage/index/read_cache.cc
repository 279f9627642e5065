#include "storage/index/read_cache.h"

namespace shoal::storage {
namespace {

std::uint16_t get_tag(HashedKey key) { return static_cast<std::uint16_t>(key.hash >> 48U | 1U); }

}  // namespace

const ReadCache::Read* ReadCache::find_read(HashedKey key) const {
  const std::size_t index = key.hash % kSlotCount;
  return tags_[index] == get_tag(key) && reads_[index].get_key() == key.bytes ? &reads_[index] : nullptr;
}

void ReadCache::add_read(HashedKey key, std::optional<std::string_view> value) {
  const std::string_view content = value.value_or("");
  if (key.bytes.size() + content.size() > kMaxReadBytes) return;
  const std::size_t index = key.hash % kSlotCount;
  tags_[index] = get_tag(key);
  Read& read = reads_[index];
  read.key_size = key.bytes.copy(read.bytes.data(), key.bytes.size());
  read.value_size = content.copy(read.bytes.data() + read.key_size, content.size());
  read.is_present = value.has_value();
}

std::optional<LowerRecord> ReadCache::remove_read(HashedKey key) {
  const Read* const read = find_read(key);
  if (read == nullptr) return std::nullopt;
  tags_[key.hash % kSlotCount] = 0;
  const std::optional<std::string_view> record = read->get_value();
  return record ? LowerRecord{LowerState::kPresent, get_stored_checksum(*record)}
                : LowerRecord{LowerState::kAbsent};
}

}  // namespace shoal::storage
