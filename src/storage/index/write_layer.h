// A set of buffered index writes: hash tables over arenas, put in key order only when that is needed.
// Each first byte of a key has its own partition. Small tables of hot keys thus stay dense, and neither a
// scan of such a table nor the growth of a hash table stalls the event loop for the whole layer.
//
// Thread safety: once no more writes are added, every const method may be called from any thread.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <memory>
#include <memory_resource>
#include <mutex>
#include <optional>
#include <string_view>
#include <vector>

#include "base/common/check.h"
#include "storage/index/record_checksum.h"

namespace shoal::storage {

// What is known about a key in the layers and the index below a write.
enum class LowerState : std::uint8_t { kAbsent, kUnknown, kProbablyPresent, kPresent };

struct LowerRecord {
  LowerState state = LowerState::kUnknown;
  RecordChecksum checksum = 0;  // With kPresent.
};

struct BufferedWrite {
  std::string_view key;
  std::optional<std::string_view> value;  // Absent if the key is removed.
  char* value_memory = nullptr;
  std::uint32_t value_capacity = 0;
  LowerRecord lower;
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
  using RangeList = absl::InlinedVector<Range, 4>;

  // `lower` matters only for the first write of a key.
  void put(HashedKey key, std::string_view value, LowerRecord lower);
  void remove(HashedKey key, LowerRecord lower);

  // Null if the layer does not affect `key`.
  [[nodiscard]] const BufferedWrite* find_write(HashedKey key) const;
  // Appends disjoint ranges that start at `begin` or later and include every write in [begin, end). They are
  // valid until the next write.
  void append_ranges(std::string_view begin, std::string_view end, RangeList& ranges) const;
  // Returns every write in key order, and verifies the keys.
  [[nodiscard]] std::vector<OrderedKey> sort_writes() const;
  // Approximate memory use.
  [[nodiscard]] std::uint64_t get_byte_count() const { return byte_count_; }

 private:
  // With the hash, so that growing the table does not read the keys.
  struct TableSlot {
    std::uint64_t hash;
    BufferedWrite* write;

    // Aborts if the key has changed in memory, so that the log is replayed. A lookup would miss the write.
    void verify_key() const {
      SHOAL_CHECK(hash_bytes(write->key) == hash, "a buffered key is damaged: hash={:x}", hash);
    }
  };
  struct SlotHash {
    using is_transparent = void;
    std::size_t operator()(const auto& slot_or_key) const { return slot_or_key.hash; }
  };
  struct SlotEqual {
    using is_transparent = void;
    bool operator()(TableSlot left, TableSlot right) const { return left.write == right.write; }
    bool operator()(TableSlot slot, HashedKey key) const {
      if (slot.hash != key.hash) return false;
      if (slot.write->key == key.bytes) return true;
      slot.verify_key();
      return false;
    }
  };

  struct Partition {
    std::pmr::monotonic_buffer_resource arena;
    absl::flat_hash_set<TableSlot, SlotHash, SlotEqual> writes;
    std::vector<BufferedWrite*> unordered_writes;  // Guarded by order_mutex_, as is ordered_keys.
    OrderedKeys ordered_keys;
  };

  Partition& find_or_add_partition(std::string_view key);
  char* allocate(Partition& partition, std::size_t size);
  BufferedWrite& find_or_add_write(Partition& partition, HashedKey key, LowerRecord lower);

  std::array<std::unique_ptr<Partition>, 256> partitions_;
  std::uint64_t byte_count_ = 0;
  mutable std::mutex order_mutex_;
};

}  // namespace shoal::storage
