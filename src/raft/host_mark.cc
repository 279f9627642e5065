#include "raft/host_mark.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>

#include "base/common/check.h"

namespace shoal::raft {
namespace {

using MarkWords = std::array<std::uint64_t, sizeof(HostMark) / sizeof(std::uint64_t)>;

// The first word counts the writes, and selects one of the two copies that follow it.
auto select_copy(auto memory, std::uint64_t write_count) {
  constexpr std::size_t kWordCount = std::tuple_size_v<MarkWords>;
  SHOAL_CHECK(memory.size() > 2 * kWordCount, "host memory is too small: word_count={}", memory.size());
  return memory.subspan(1 + write_count % 2 * kWordCount, kWordCount);
}

}  // namespace

HostMark read_host_mark(std::span<const std::uint64_t> memory) {
  MarkWords words{};
  if (!memory.empty()) std::ranges::copy(select_copy(memory, memory.front()), words.begin());
  return std::bit_cast<HostMark>(words);
}

void write_host_mark(std::span<std::uint64_t> memory, const HostMark& mark) {
  if (memory.empty()) return;
  const std::uint64_t write_count = memory.front() + 1;
  std::ranges::copy(std::bit_cast<MarkWords>(mark), select_copy(memory, write_count).begin());
  std::atomic_ref(memory.front()).store(write_count, std::memory_order_release);
}

}  // namespace shoal::raft
