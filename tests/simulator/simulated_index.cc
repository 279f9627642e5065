#include "simulator/simulated_index.h"

namespace shoal::simulator {
namespace {

absl::string_view to_absl(std::string_view text) { return {text.data(), text.size()}; }

Error make_corruption_error() { return make_error(ErrorCode::kCorruption, "injected index corruption"); }

}  // namespace

Result<std::optional<std::string>> SimulatedIndex::get(std::string_view key) {
  if (is_corrupt_) return make_corruption_error();
  if (hides_from_lookups_ && is_hidden(key)) return std::optional<std::string>();
  const auto found = entries_->find(to_absl(key));
  return found == entries_->end() ? std::optional<std::string>() : found->second;
}

Status SimulatedIndex::scan(std::string_view begin, std::string_view end, ScanVisitor visitor) {
  if (is_corrupt_) return make_corruption_error();
  const std::shared_ptr<const Entries> entries = entries_;
  for (auto entry = entries->lower_bound(to_absl(begin)); entry != entries->end() && entry->first < end;
       ++entry) {
    if (!is_hidden(entry->first) && !visitor(entry->first, entry->second)) break;
  }
  return {};
}

Status SimulatedIndex::write(std::span<const IndexWrite> batch) {
  UndoBatch& undo_batch = undo_batches_.emplace_back();
  undo_batch.reserve(batch.size());
  for (const IndexWrite& write : batch)
    undo_batch.emplace_back(write.key, replace_value(write.key, write.value));
  return {};
}

Status SimulatedIndex::flush() {
  undo_batches_.clear();
  return {};
}

std::shared_ptr<IndexReader> SimulatedIndex::create_snapshot() {
  auto snapshot = std::make_shared<SimulatedIndex>();
  snapshot->entries_ = entries_;
  snapshot->is_corrupt_ = is_corrupt_;
  snapshot->hide_keys(hidden_prefix_, hides_from_lookups_);
  return snapshot;
}

void SimulatedIndex::crash(Random& random) {
  const std::size_t kept_count =
      random.generate_bool() ? 0 : random.generate_between(0, undo_batches_.size());
  for (; undo_batches_.size() > kept_count; undo_batches_.pop_back()) {
    for (UndoBatch& batch = undo_batches_.back(); !batch.empty(); batch.pop_back()) {
      replace_value(batch.back().first, batch.back().second);
    }
  }
  undo_batches_.clear();
}

std::optional<std::string> SimulatedIndex::replace_value(std::string_view key,
                                                         std::optional<std::string_view> value) {
  if (entries_.use_count() > 1) entries_ = std::make_shared<Entries>(*entries_);
  const auto found = entries_->lower_bound(to_absl(key));
  if (found == entries_->end() || found->first != key) {
    if (value) entries_->insert(found, {std::string(key), std::string(*value)});
    return std::nullopt;
  }
  std::string previous_value = std::exchange(found->second, std::string(value.value_or("")));
  if (!value) entries_->erase(found);
  return previous_value;
}

}  // namespace shoal::simulator
