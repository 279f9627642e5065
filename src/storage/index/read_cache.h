// The results of recent index reads, including absent keys: a direct-mapped table that allocates nothing
// after its construction. A miss reads only a small array of tags.
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "storage/index/write_layer.h"

namespace shoal::storage {

class ReadCache {
 public:
  static constexpr std::size_t kMaxReadBytes = 442;  // Key and value. A slot then has 7 cache lines.

  struct Read {
    [[nodiscard]] std::string_view get_key() const { return {bytes.data(), key_size}; }
    [[nodiscard]] std::optional<std::string_view> get_value() const {
      return is_present ? std::optional(std::string_view(bytes.data() + key_size, value_size)) : std::nullopt;
    }

    std::uint16_t key_size;
    std::uint16_t value_size;
    bool is_present;
    std::array<char, kMaxReadBytes> bytes;
  };

  // Null if `key` is not cached. The result is valid until the next add_read.
  [[nodiscard]] const Read* find_read(HashedKey key) const;
  // May evict another key. Ignores a read of more than kMaxReadBytes.
  void add_read(HashedKey key, std::optional<std::string_view> value);
  // Returns what the cache knew about `key`.
  std::optional<LowerRecord> remove_read(HashedKey key);

 private:
  static constexpr std::size_t kSlotCount = 2048;

  std::array<std::uint16_t, kSlotCount> tags_{};  // 0 for an empty slot.
  std::unique_ptr<Read[]> reads_ = std::make_unique_for_overwrite<Read[]>(kSlotCount);
};

}  // namespace shoal::storage
