// Counts of recent requests and bytes, in bounded memory. Time is divided into numbered windows, and a count
// covers the present window and the one before it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "proto/clients.pb.h"

namespace shoal {

struct LoadCounts {
  std::uint64_t request_count = 0;
  std::uint64_t read_bytes = 0;
  std::uint64_t written_bytes = 0;
};

// `window_index` never decreases from one call to the next.
class LoadCounter {
 public:
  void add_load(std::int64_t window_index, const LoadCounts& load);
  [[nodiscard]] LoadCounts get_load(std::int64_t window_index) const;

 private:
  std::int64_t window_index_ = 0;
  LoadCounts current_;
  LoadCounts previous_;
};

pb::Load to_load_message(const LoadCounts& load);

// Removes the half of `map` whose values have the least `get_rank`.
template <typename Value>
void remove_lower_half(absl::flat_hash_map<std::uint64_t, Value>& map, const auto& get_rank) {
  std::vector<std::pair<decltype(get_rank(Value())), std::uint64_t>> ranks;
  ranks.reserve(map.size());
  for (const auto& [key, value] : map) ranks.emplace_back(get_rank(value), key);
  std::ranges::nth_element(ranks, ranks.begin() + std::ssize(ranks) / 2);
  for (const auto& [rank, key] : std::span(ranks).first(ranks.size() / 2)) map.erase(key);
}

// A heavy-hitter table. When it is full, it drops the less busy half of its keys, so a count is never too
// high, and is exact for a key that has stayed in the busier half.
class LoadTable {
 public:
  static constexpr std::size_t kMaxKeyCount = 2048;
  static constexpr std::size_t kMaxReportedKeyCount = 256;

  void add_load(std::uint64_t key, std::int64_t window_index, const LoadCounts& load);
  // Returns the keys with the most requests, the busiest first.
  [[nodiscard]] google::protobuf::RepeatedPtrField<pb::KeyedLoad> list_busiest_keys(
      std::int64_t window_index) const;
  [[nodiscard]] std::size_t size() const { return counters_.size(); }

 private:
  absl::flat_hash_map<std::uint64_t, LoadCounter> counters_;
};

}  // namespace shoal
