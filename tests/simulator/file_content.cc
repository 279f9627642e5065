#include "simulator/file_content.h"

#include <cstring>

namespace shoal::simulator {
namespace {

constexpr std::size_t kSectorSize = 512;
constexpr std::array<char, kDiskBlockSize> kZeros{};
using BlockInterval = boost::icl::interval<std::uint64_t>;

std::uint64_t count_blocks(std::uint64_t size) { return (size + kDiskBlockSize - 1) / kDiskBlockSize; }

auto get_covering_blocks(std::uint64_t offset, std::uint64_t length) {
  return BlockInterval::right_open(offset / kDiskBlockSize, length == 0 ? 0 : count_blocks(offset + length));
}

// A sector of the pattern repeats one word, whose bytes differ.
bool is_fill(std::string_view block) {
  const auto has_period = [sector = block.substr(0, kSectorSize)](std::size_t period) {
    return sector.starts_with(sector.substr(period));
  };
  return has_period(sizeof(std::uint64_t)) && !has_period(1);
}

template <typename T>
T choose_version(std::vector<T>& versions, PowerLossMode mode, Random& random) {
  if (mode == PowerLossMode::kDropAll) return versions.front();
  return mode == PowerLossMode::kKeepAll ? versions.back() : random.choose_element(versions);
}

}  // namespace

std::size_t FileContent::read(std::uint64_t offset, std::span<char> output) const {
  const std::size_t length = offset >= size_ ? 0 : std::min(output.size(), size_ - offset);
  for (std::size_t position = 0; position < length;) {
    const std::size_t block_offset = (offset + position) % kDiskBlockSize;
    const std::size_t count = std::min(length - position, kDiskBlockSize - block_offset);
    const BlockPointer block = get_block((offset + position) / kDiskBlockSize);
    std::memcpy(output.data() + position, (block ? *block : kZeros).data() + block_offset, count);
    position += count;
  }
  return length;
}

void FileContent::write(std::uint64_t offset, std::string_view content) {
  if (content.empty()) return;
  if (count_unallocated_bytes(offset, content.size()) > 0) {
    allocated_blocks_ += get_covering_blocks(offset, content.size());
  }
  set_size(std::max(size_, offset + content.size()));
  while (!content.empty()) {
    const std::string_view part = content.substr(0, kDiskBlockSize - offset % kDiskBlockSize);
    write_within_block(offset, part);
    offset += part.size();
    content.remove_prefix(part.size());
  }
}

void FileContent::truncate(std::uint64_t size) {
  if (size < size_) punch_hole(size, count_blocks(size_) * kDiskBlockSize - size);
  set_size(size);
}

void FileContent::allocate(std::uint64_t size) {
  allocated_blocks_ += get_covering_blocks(0, size);
  set_size(std::max(size_, size));
}

void FileContent::punch_hole(std::uint64_t offset, std::uint64_t length) {
  zero_range(offset, offset + length);
  allocated_blocks_ -= BlockInterval::right_open(count_blocks(offset), (offset + length) / kDiskBlockSize);
}

void FileContent::sync() {
  previous_sizes_.clear();
  previous_blocks_.clear();
}

void FileContent::lose_power(PowerLossMode mode, Random& random) {
  using enum PowerLossMode;
  if (mode == kRandom) mode = random.choose_value({kDropAll, kKeepAll, kTearBlocks, kTearSectors});
  for (auto& [block_index, versions] : previous_blocks_) {
    versions.push_back(get_block(block_index));
    store_block(block_index, mode == kTearSectors ? tear_sectors(versions, random)
                                                  : choose_version(versions, mode, random));
    if (get_block(block_index)) allocated_blocks_ += BlockInterval::right_open(block_index, block_index + 1);
  }
  previous_sizes_.push_back(size_);
  const std::uint64_t size = choose_version(previous_sizes_, mode, random);
  size_ = std::ranges::max(previous_sizes_);
  truncate(size);
  sync();
}

void FileContent::flip_bit(std::uint64_t offset, unsigned bit_index) {
  const BlockPointer old_block = get_block(offset / kDiskBlockSize);
  auto block = std::make_shared<Block>(old_block ? *old_block : kZeros);
  char& byte = (*block)[offset % kDiskBlockSize];
  byte = static_cast<char>(static_cast<unsigned char>(byte) ^ (1U << bit_index));
  store_block(offset / kDiskBlockSize, std::move(block));
}

std::vector<std::uint64_t> FileContent::list_data_block_offsets() const {
  std::vector<std::uint64_t> offsets;
  for (const auto& [block_index, block] : blocks_) {
    if (*block != kZeros && !is_fill({block->data(), block->size()}))
      offsets.push_back(block_index * kDiskBlockSize);
  }
  return offsets;
}

std::uint64_t FileContent::get_allocated_bytes() const {
  return boost::icl::length(allocated_blocks_) * kDiskBlockSize;
}

std::uint64_t FileContent::count_unallocated_bytes(std::uint64_t offset, std::uint64_t length) const {
  const auto interval = get_covering_blocks(offset, length);
  if (boost::icl::contains(allocated_blocks_, interval)) return 0;
  return (boost::icl::length(interval) - boost::icl::length(allocated_blocks_ & interval)) * kDiskBlockSize;
}

FileContent::BlockPointer FileContent::get_block(std::uint64_t block_index) const {
  const auto found = blocks_.find(block_index);
  return found == blocks_.end() ? nullptr : found->second;
}

void FileContent::store_block(std::uint64_t block_index, BlockPointer block) {
  if (block) {
    blocks_[block_index] = std::move(block);
  } else {
    blocks_.erase(block_index);
  }
}

void FileContent::write_within_block(std::uint64_t offset, std::string_view content) {
  const std::uint64_t block_index = offset / kDiskBlockSize;
  BlockPointer old_block = get_block(block_index);
  const Block& old_bytes = old_block ? *old_block : kZeros;
  if (std::memcmp(old_bytes.data() + offset % kDiskBlockSize, content.data(), content.size()) == 0) return;
  auto block = std::make_shared<Block>(old_bytes);
  std::memcpy(block->data() + offset % kDiskBlockSize, content.data(), content.size());
  previous_blocks_[block_index].push_back(std::move(old_block));
  store_block(block_index, *block == kZeros ? nullptr : std::move(block));
}

void FileContent::zero_range(std::uint64_t begin, std::uint64_t end) {
  while (begin < end) {
    const auto next = blocks_.lower_bound(begin / kDiskBlockSize);
    if (next == blocks_.end() || next->first * kDiskBlockSize >= end) return;
    begin = std::max(begin, next->first * kDiskBlockSize);
    const std::uint64_t part_end = std::min(end, (next->first + 1) * kDiskBlockSize);
    write_within_block(begin, {kZeros.data(), part_end - begin});
    begin = part_end;
  }
}

void FileContent::set_size(std::uint64_t size) {
  if (size != size_) previous_sizes_.push_back(std::exchange(size_, size));
}

FileContent::BlockPointer FileContent::tear_sectors(std::vector<BlockPointer>& versions, Random& random) {
  auto block = std::make_shared<Block>();
  for (std::size_t offset = 0; offset < kDiskBlockSize; offset += kSectorSize) {
    const BlockPointer& version = random.choose_element(versions);
    if (version) std::memcpy(block->data() + offset, version->data() + offset, kSectorSize);
  }
  return block;
}

}  // namespace shoal::simulator
