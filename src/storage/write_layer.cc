#include "storage/write_layer.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

namespace shoal::storage {
namespace {

// A write and its share of the three containers.
constexpr std::uint64_t kWriteOverheadBytes = sizeof(BufferedWrite) + 72;

// Removing a key that exists nowhere below needs no record.
bool has_effect(const BufferedWrite& write) {
  return write.value || write.lower_state != LowerState::kAbsent;
}

}  // namespace

OrderedKey::OrderedKey(const BufferedWrite& buffered_write) : write(&buffered_write) {
  write->key.copy(reinterpret_cast<char*>(prefix.data()), sizeof prefix);
  for (std::uint64_t& word : prefix) boost::endian::big_to_native_inplace(word);
}

char* WriteLayer::allocate(std::size_t size) {
  byte_count_ += size;
  return static_cast<char*>(arena_.allocate(std::max<std::size_t>(size, 1), 1));
}

BufferedWrite& WriteLayer::find_or_add_write(HashedKey key, LowerState lower_state) {
  const auto add_write = [&](const auto& construct) {
    auto* const write = std::pmr::polymorphic_allocator<>(&arena_).new_object<BufferedWrite>();
    char* const key_memory = allocate(key.bytes.size());
    write->key = {key_memory, key.bytes.copy(key_memory, key.bytes.size())};
    write->lower_state = lower_state;
    byte_count_ += kWriteOverheadBytes;
    unordered_writes_.push_back(write);
    construct(TableSlot{key.hash, write});
  };
  return *writes_.lazy_emplace(key, add_write)->write;
}

void WriteLayer::put(HashedKey key, std::string_view value, LowerState lower_state) {
  BufferedWrite& write = find_or_add_write(key, lower_state);
  if (value.size() > write.value_capacity) {
    write.value_memory = allocate(value.size());
    write.value_capacity = static_cast<std::uint32_t>(value.size());
  }
  write.value.emplace(write.value_memory, value.copy(write.value_memory, value.size()));
}

void WriteLayer::remove(HashedKey key, LowerState lower_state) {
  BufferedWrite& write = find_or_add_write(key, lower_state);
  write.value.reset();
  if (has_effect(write)) return;
  writes_.erase(key);
  if (write.is_ordered) ordered_keys_.erase(OrderedKey(write));
}

const BufferedWrite* WriteLayer::find_write(HashedKey key) const {
  const auto slot = writes_.find(key);
  return slot == writes_.end() ? nullptr : slot->write;
}

WriteLayer::Range WriteLayer::get_range(std::string_view first_key) const {
  const std::scoped_lock lock(order_mutex_);
  for (BufferedWrite* const write : unordered_writes_) {
    write->is_ordered = has_effect(*write);
    if (write->is_ordered) ordered_keys_.emplace(*write);
  }
  unordered_writes_.clear();
  const BufferedWrite first_write{.key = first_key};
  return {ordered_keys_.lower_bound(OrderedKey(first_write)), ordered_keys_.end()};
}

}  // namespace shoal::storage
