// A set of buffered index writes: a hash table over an arena, put in key order only when that is needed.
// Thread safety: once no more writes are added, every const method may be called from any thread.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory_resource>
#include <mutex>
#include <optional>
#include <string_view>
#include <vector>

#include "common/hash.h"

namespace shoal::storage {

// What is known about a key in the layers and the index below a write.
enum class LowerState : std::uint8_t { kAbsent, kUnknown, kProbablyPresent };

struct BufferedWrite {
  std::string_view key;
  std::optional<std::string_view> value;  // Absent if the key is removed.
  char* value_memory = nullptr;
  std::uint32_t value_capacity = 0;
  LowerState lower_state = LowerState::kUnknown;
  bool is_ordered = false;
};

// Most comparisons need only the inline prefix, which saves a cache miss.
struct OrderedKey {
  explicit OrderedKey(const BufferedWrite& buffered_write);

  friend bool operator<(const OrderedKey& left, const OrderedKey& right) {
    if (left.prefix[0] != right.prefix[0]) return left.prefix[0] < right.prefix[0];
    if (left.prefix[1] != right.prefix[1]) return left.prefix[1] < right.prefix[1];
    return left.write->key < right.write->key;
  }

  std::array<std::uint64_t, 2> prefix{};
  const BufferedWrite* write;
};

class WriteLayer {
 public:
  using OrderedKeys = absl::btree_set<OrderedKey>;
  using Range = std::pair<OrderedKeys::const_iterator, OrderedKeys::const_iterator>;

  explicit WriteLayer(std::size_t expected_key_count) { writes_.reserve(expected_key_count); }

  // `lower_state` matters only for the first write of a key.
  void put(std::string_view key, std::string_view value, LowerState lower_state);
  void remove(std::string_view key, LowerState lower_state);

  // Null if the layer does not affect `key`.
  [[nodiscard]] const BufferedWrite* find_write(std::string_view key) const;
  // Returns the writes from `first_key` on. Valid until the next write.
  [[nodiscard]] Range get_range(std::string_view first_key) const;
  [[nodiscard]] std::size_t get_key_count() const { return writes_.size(); }
  // Approximate memory use.
  [[nodiscard]] std::uint64_t get_byte_count() const { return byte_count_; }

 private:
  struct KeyHash {
    std::size_t operator()(std::string_view key) const { return hash_bytes(key); }
  };

  char* allocate(std::size_t size);
  BufferedWrite& find_or_add_write(std::string_view key, LowerState lower_state);

  std::pmr::monotonic_buffer_resource arena_;
  std::uint64_t byte_count_ = 0;
  absl::flat_hash_map<std::string_view, BufferedWrite*, KeyHash> writes_;
  mutable std::mutex order_mutex_;
  mutable std::vector<BufferedWrite*> unordered_writes_;
  mutable OrderedKeys ordered_keys_;
};

}  // namespace shoal::storage
