// A Store in a map. It aborts if its caller breaks a requirement of the interface.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "state/namespace/read_set.h"
#include "storage/store.h"

namespace shoal {

class MemoryStore final : public Store {
 public:
  using RecordMap = std::map<std::string, std::string, std::less<>>;

  struct ReadLog {
    std::set<std::string> keys;
    std::vector<KeyRange> ranges;
    std::set<std::string> written_keys;
  };

  [[nodiscard]] const ReadLog& get_read_log() const { return read_log_; }
  void clear_read_log() { read_log_ = {}; }
  // The store stops at the first read after `read_count` further ones.
  void fail_after_reads(std::size_t read_count) { remaining_read_count_ = read_count; }
  // Makes scans, but not lookups, return `value` for the existing `key`. Without a value, they omit it.
  void set_scanned_value(std::string key, std::optional<std::string> value) {
    scanned_values_[std::move(key)] = std::move(value);
  }

  // Sets the payloads of the entry that is applied next.
  void set_payloads(std::vector<Bytes> payloads);
  // The value of a blob is its content.
  [[nodiscard]] const RecordMap& get_records() const { return records_; }

  Result<std::optional<std::string_view>> find(std::string_view key) override;
  Status scan(std::string_view begin, std::string_view end, ScanVisitor visitor) override;
  [[nodiscard]] bool has_failed() const override { return has_failed_; }
  void put(std::string_view key, std::string_view value) override;
  void put_blob(std::string_view key, std::size_t payload_index) override;
  // This store has no checksums.
  void invalidate_blob_block(std::string_view /*key*/, std::uint64_t /*offset*/) override {}
  void remove(std::string_view key) override;
  [[nodiscard]] std::uint64_t get_blob_size(std::string_view location) const override {
    return location.size();
  }
  // The result is ready at once.
  Future<Result<Bytes>> read_blob(std::string_view key, std::uint64_t offset, std::uint64_t length) override;
  Future<Result<std::vector<Bytes>>> read_blobs(std::vector<BlobRecord> blobs) override;

 private:
  Status count_read();

  RecordMap records_;
  std::map<std::string, std::optional<std::string>> scanned_values_;
  ReadLog read_log_;
  std::size_t remaining_read_count_ = SIZE_MAX;
  bool has_failed_ = false;
  std::vector<Bytes> payloads_;
  std::set<std::size_t> used_payload_indexes_;
};

}  // namespace shoal
