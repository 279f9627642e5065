// A Store that passes every call to another one. A subclass overrides the writes that it observes.
#pragma once

#include "storage/store.h"

namespace shoal {

class ForwardingStore : public Store {
 public:
  explicit ForwardingStore(Store& store) : store_(store) {}

  Result<std::optional<std::string_view>> find(std::string_view key) final { return store_.find(key); }
  Status scan(std::string_view begin, std::string_view end, ScanVisitor visitor) final {
    return store_.scan(begin, end, visitor);
  }
  [[nodiscard]] bool needs_prefetch() final { return store_.needs_prefetch(); }
  Task<> prefetch_keys(std::vector<std::string> keys) final { return store_.prefetch_keys(std::move(keys)); }
  Task<> preload_values(std::vector<std::string> keys) final {
    return store_.preload_values(std::move(keys));
  }
  Task<> prefetch_range(std::string begin, std::string end, std::size_t max_key_count) final {
    return store_.prefetch_range(std::move(begin), std::move(end), max_key_count);
  }
  void put(std::string_view key, std::string_view value) override { store_.put(key, value); }
  void put_blob(std::string_view key, std::size_t payload_index) override {
    store_.put_blob(key, payload_index);
  }
  void invalidate_blob_block(std::string_view key, std::uint64_t offset) final {
    store_.invalidate_blob_block(key, offset);
  }
  void remove(std::string_view key) override { store_.remove(key); }
  [[nodiscard]] bool has_failed() const final { return store_.has_failed(); }
  [[nodiscard]] std::uint64_t get_blob_size(std::string_view location) const final {
    return store_.get_blob_size(location);
  }
  Future<Result<Bytes>> read_blob(std::string_view key, std::uint64_t offset, std::uint64_t length) final {
    return store_.read_blob(key, offset, length);
  }
  Future<Result<std::vector<Bytes>>> read_blobs(std::vector<BlobRecord> blobs) final {
    return store_.read_blobs(std::move(blobs));
  }

 protected:
  Store& store_;
};

}  // namespace shoal
