// An in-memory Index that remembers how to undo the batches written since the last flush.
// Copies and snapshots share the entries until the next write.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "simulator/random.h"
#include "storage/index/index.h"

namespace shoal::simulator {

class SimulatedIndex final : public Index {
 public:
  Result<std::optional<std::string>> get(std::string_view key) override;
  Status scan(std::string_view begin, std::string_view end, ScanVisitor visitor) override;
  Status write(std::span<const IndexWrite> batch) override;
  Status flush() override;
  std::shared_ptr<IndexReader> create_snapshot() override;

  // Keeps a random prefix of the unflushed batches.
  void crash(Random& random);
  // Makes every later read fail with kCorruption.
  void corrupt() { is_corrupt_ = true; }
  // Makes later scans, also of new snapshots, silently omit the keys with `prefix`, and with
  // `affects_lookups` also get. An empty prefix ends that.
  void hide_keys(std::string prefix, bool affects_lookups = false) {
    hidden_prefix_ = std::move(prefix);
    hides_from_lookups_ = affects_lookups;
  }
  [[nodiscard]] std::size_t get_key_count() const { return entries_->size(); }

 private:
  using Entries = absl::btree_map<std::string, std::string>;
  using UndoBatch = std::vector<std::pair<std::string, std::optional<std::string>>>;

  [[nodiscard]] bool is_hidden(std::string_view key) const {
    return !hidden_prefix_.empty() && key.starts_with(hidden_prefix_);
  }
  // Returns the previous value.
  std::optional<std::string> replace_value(std::string_view key, std::optional<std::string_view> value);

  std::shared_ptr<Entries> entries_ = std::make_shared<Entries>();
  std::vector<UndoBatch> undo_batches_;
  bool is_corrupt_ = false;
  std::string hidden_prefix_;
  bool hides_from_lookups_ = false;
};

}  // namespace shoal::simulator
