// A Store that also logs the key of every write to a slot that is being moved. The log is replicated
// state, so a new leader of the source continues the move where the destination has got to.
#pragma once

#include <cstdint>

#include "layout/interval_set.h"
#include "layout/placement.h"
#include "storage/store.h"

namespace shoal {

class ChangeLoggingStore final : public Store {
 public:
  explicit ChangeLoggingStore(Store& store) : store_(store) {}

  // Logs the changes to `slots` from now on; none if it is empty.
  void set_logged_slots(SlotSet slots);
  [[nodiscard]] bool is_logged(Slot slot) const { return logged_slots_.contains(slot); }
  // Change ids start at 1 in each move.
  [[nodiscard]] std::uint64_t get_last_change_id() const { return last_change_id_; }
  // For writes that are not changes: imports and purges.
  Store& get_unlogged_store() { return store_; }

  std::optional<std::string_view> find(std::string_view key) override { return store_.find(key); }
  void scan(std::string_view begin, std::string_view end, ScanVisitor visitor) override {
    store_.scan(begin, end, visitor);
  }
  void put(std::string_view key, std::string_view value) override;
  void put_blob(std::string_view key, std::size_t payload_index) override;
  void remove(std::string_view key) override;
  [[nodiscard]] bool has_failed() const override { return store_.has_failed(); }
  [[nodiscard]] std::uint64_t get_blob_size(std::string_view location) const override {
    return store_.get_blob_size(location);
  }
  Future<Result<Bytes>> read_blob(std::string_view key, std::uint64_t offset, std::uint64_t length) override {
    return store_.read_blob(key, offset, length);
  }
  Future<Result<std::vector<Bytes>>> read_blobs(std::vector<BlobRecord> blobs) override {
    return store_.read_blobs(std::move(blobs));
  }

 private:
  void log_change(std::string_view key, std::optional<std::string_view> value);

  Store& store_;
  SlotSet logged_slots_;
  std::uint64_t last_change_id_ = 0;
};

}  // namespace shoal
