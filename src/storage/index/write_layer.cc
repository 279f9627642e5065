#include "storage/index/write_layer.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

namespace shoal::storage {
namespace {

// A write and its share of the three containers.
constexpr std::uint64_t kWriteOverheadBytes = sizeof(BufferedWrite) + 72;

// Removing a key that exists nowhere below needs no record.
bool has_effect(const BufferedWrite& write) {
  return write.value || write.lower.state != LowerState::kAbsent;
}

std::size_t get_partition_index(std::string_view key) {
  return key.empty() ? 0 : static_cast<unsigned char>(key.front());
}

}  // namespace

OrderedKey::OrderedKey(const BufferedWrite& buffered_write) : write(&buffered_write) {
  write->key.copy(reinterpret_cast<char*>(prefix.data()), sizeof prefix);
  for (std::uint64_t& word : prefix) boost::endian::big_to_native_inplace(word);
}

WriteLayer::Partition& WriteLayer::find_or_add_partition(std::string_view key) {
  std::unique_ptr<Partition>& partition = partitions_[get_partition_index(key)];
  if (!partition) partition = std::make_unique<Partition>();
  return *partition;
}

char* WriteLayer::allocate(Partition& partition, std::size_t size) {
  byte_count_ += size;
  return static_cast<char*>(partition.arena.allocate(std::max<std::size_t>(size, 1), 1));
}

BufferedWrite& WriteLayer::find_or_add_write(Partition& partition, HashedKey key, LowerRecord lower) {
  const auto add_write = [&](const auto& construct) {
    auto* const write = std::pmr::polymorphic_allocator<>(&partition.arena).new_object<BufferedWrite>();
    char* const key_memory = allocate(partition, key.bytes.size());
    write->key = {key_memory, key.bytes.copy(key_memory, key.bytes.size())};
    write->lower = lower;
    byte_count_ += kWriteOverheadBytes;
    partition.unordered_writes.push_back(write);
    construct(TableSlot{key.hash, write});
  };
  return *partition.writes.lazy_emplace(key, add_write)->write;
}

void WriteLayer::put(HashedKey key, std::string_view value, LowerRecord lower) {
  Partition& partition = find_or_add_partition(key.bytes);
  BufferedWrite& write = find_or_add_write(partition, key, lower);
  if (value.size() > write.value_capacity) {
    write.value_memory = allocate(partition, value.size());
    write.value_capacity = static_cast<std::uint32_t>(value.size());
  }
  write.value.emplace(write.value_memory, value.copy(write.value_memory, value.size()));
}

void WriteLayer::remove(HashedKey key, LowerRecord lower) {
  Partition& partition = find_or_add_partition(key.bytes);
  BufferedWrite& write = find_or_add_write(partition, key, lower);
  write.value.reset();
  if (has_effect(write)) return;
  partition.writes.erase(key);
  if (write.is_ordered) partition.ordered_keys.erase(OrderedKey(write));
}

const BufferedWrite* WriteLayer::find_write(HashedKey key) const {
  const Partition* const partition = partitions_[get_partition_index(key.bytes)].get();
  if (partition == nullptr) return nullptr;
  // Overlaps the cache misses of the control byte and the slot.
  partition->writes.prefetch(key);
  const auto slot = partition->writes.find(key);
  return slot == partition->writes.end() ? nullptr : slot->write;
}

void WriteLayer::append_ranges(std::string_view begin, std::string_view end, RangeList& ranges) const {
  const BufferedWrite first_write{.key = begin};
  // A one-byte `end` excludes its own partition.
  const std::size_t end_index = get_partition_index(end) + (end.size() > 1 ? 1 : 0);
  const std::scoped_lock lock(order_mutex_);
  for (std::size_t index = get_partition_index(begin); index < std::max<std::size_t>(end_index, 1); ++index) {
    Partition* const partition = partitions_[index].get();
    if (partition == nullptr) continue;
    for (BufferedWrite* const write : partition->unordered_writes) {
      write->is_ordered = has_effect(*write);
      if (write->is_ordered) partition->ordered_keys.emplace(*write);
    }
    partition->unordered_writes.clear();
    ranges.emplace_back(partition->ordered_keys.lower_bound(OrderedKey(first_write)),
                        partition->ordered_keys.end());
  }
}

std::vector<OrderedKey> WriteLayer::sort_writes() const {
  std::size_t key_count = 0;
  for (const std::unique_ptr<Partition>& partition : partitions_)
    key_count += partition ? partition->writes.size() : 0;
  std::vector<OrderedKey> keys;
  keys.reserve(key_count);
  for (const std::unique_ptr<Partition>& partition : partitions_) {
    if (!partition) continue;
    for (const TableSlot& slot : partition->writes) {
      slot.verify_key();
      keys.emplace_back(*slot.write);
    }
    std::sort(keys.end() - std::ssize(partition->writes), keys.end());
  }
  return keys;
}

}  // namespace shoal::storage
