#include "server/service/load_table.h"

#include <functional>

namespace shoal {
namespace {

LoadCounts add_counts(const LoadCounts& left, const LoadCounts& right) {
  return {left.request_count + right.request_count, left.read_bytes + right.read_bytes,
          left.written_bytes + right.written_bytes};
}

}  // namespace

void LoadCounter::add_load(std::int64_t window_index, const LoadCounts& load) {
  if (window_index != window_index_) {
    previous_ = window_index == window_index_ + 1 ? current_ : LoadCounts();
    current_ = {};
    window_index_ = window_index;
  }
  current_ = add_counts(current_, load);
}

LoadCounts LoadCounter::get_load(std::int64_t window_index) const {
  if (window_index == window_index_) return add_counts(previous_, current_);
  return window_index == window_index_ + 1 ? current_ : LoadCounts();
}

pb::Load to_load_message(const LoadCounts& load) {
  pb::Load message;
  message.set_request_count(load.request_count);
  message.set_read_bytes(load.read_bytes);
  message.set_written_bytes(load.written_bytes);
  return message;
}

void LoadTable::add_load(std::uint64_t key, std::int64_t window_index, const LoadCounts& load) {
  counters_[key].add_load(window_index, load);
  if (counters_.size() < kMaxKeyCount) return;
  remove_lower_half(counters_, [window_index](const LoadCounter& counter) {
    return counter.get_load(window_index).request_count;
  });
}

google::protobuf::RepeatedPtrField<pb::KeyedLoad> LoadTable::list_busiest_keys(
    std::int64_t window_index) const {
  std::vector<std::pair<std::uint64_t, std::uint64_t>> ranks;
  for (const auto& [key, counter] : counters_) {
    if (const std::uint64_t count = counter.get_load(window_index).request_count; count != 0)
      ranks.emplace_back(count, key);
  }
  std::ranges::sort(ranks, std::greater());
  ranks.resize(std::min(ranks.size(), kMaxReportedKeyCount));
  google::protobuf::RepeatedPtrField<pb::KeyedLoad> loads;
  for (const auto& [count, key] : ranks) {
    pb::KeyedLoad& item = *loads.Add();
    item.set_key(key);
    *item.mutable_load() = to_load_message(counters_.at(key).get_load(window_index));
  }
  return loads;
}

}  // namespace shoal
