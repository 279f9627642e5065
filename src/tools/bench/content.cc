#include "tools/bench/content.h"

#include <algorithm>
#include <memory>

namespace shoal::bench {

std::uint64_t Content::get_block_size(std::uint64_t block_index) const {
  return std::min(kBlockSize, size - std::min(size, block_index * kBlockSize));
}

Bytes Content::generate_block(std::uint64_t block_index) const {
  const std::uint64_t block_size = get_block_size(block_index);
  const std::uint64_t block_key = derive_key(key, block_index);
  const std::size_t word_count = block_size / sizeof(std::uint64_t) + 1;
  auto words = std::make_shared_for_overwrite<std::uint64_t[]>(word_count);
  for (std::size_t index = 0; index < word_count; ++index) words[index] = derive_key(block_key, index);
  const std::string_view view(reinterpret_cast<const char*>(words.get()), block_size);
  return {std::move(words), view};
}

}  // namespace shoal::bench
