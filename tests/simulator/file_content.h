// The sparse content of one simulated file, with the versions that a power loss may expose.
// Blocks are immutable and shared, so a copy is cheap. Blocks of zeros take no memory.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <boost/icl/interval_set.hpp>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/runtime/disk.h"
#include "simulator/random.h"

namespace shoal::simulator {

// What a power loss does to writes that were not synced.
enum class PowerLossMode : std::uint8_t {
  kRandom,  // One of the other modes for each file.
  kDropAll,
  kKeepAll,
  kTearBlocks,   // Each 4 KiB block holds any of its versions since the last sync.
  kTearSectors,  // The same for each 512-byte sector.
};

class FileContent {
 public:
  std::size_t read(std::uint64_t offset, std::span<char> output) const;
  void write(std::uint64_t offset, std::string_view content);
  void truncate(std::uint64_t size);
  void allocate(std::uint64_t size);
  void punch_hole(std::uint64_t offset, std::uint64_t length);
  void sync();
  void lose_power(PowerLossMode mode, Random& random);

  // Changes the stored data without making it unsynced.
  void flip_bit(std::uint64_t offset, unsigned bit_index);
  // Returns the offsets of the blocks that hold neither only zeros nor the log's fill pattern.
  [[nodiscard]] std::vector<std::uint64_t> list_data_block_offsets() const;

  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  [[nodiscard]] std::uint64_t get_allocated_bytes() const;
  // Returns the space that a write to [offset, offset + length) would add.
  [[nodiscard]] std::uint64_t count_unallocated_bytes(std::uint64_t offset, std::uint64_t length) const;

 private:
  using Block = std::array<char, kDiskBlockSize>;
  using BlockPointer = std::shared_ptr<const Block>;  // Null for zeros.

  [[nodiscard]] BlockPointer get_block(std::uint64_t block_index) const;
  void store_block(std::uint64_t block_index, BlockPointer block);
  void write_within_block(std::uint64_t offset, std::string_view content);
  void zero_range(std::uint64_t begin, std::uint64_t end);
  void set_size(std::uint64_t size);
  static BlockPointer tear_sectors(std::vector<BlockPointer>& versions, Random& random);

  std::uint64_t size_ = 0;
  absl::btree_map<std::uint64_t, BlockPointer> blocks_;
  boost::icl::interval_set<std::uint64_t> allocated_blocks_;
  // The values replaced since the last sync, oldest first.
  std::vector<std::uint64_t> previous_sizes_;
  absl::btree_map<std::uint64_t, std::vector<BlockPointer>> previous_blocks_;
};

}  // namespace shoal::simulator
