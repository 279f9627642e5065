// Compares the reads of a MemoryStore during its lifetime with a ReadSet, and aborts on one outside it.
#pragma once

#include <algorithm>

#include "base/common/escape.h"
#include "state/namespace/records.h"
#include "test_set/memory_store.h"

namespace shoal {

class ReadSetCheck {
 public:
  // `message` is the request or command, for the failure's text.
  ReadSetCheck(MemoryStore& store, const ReadSet& reads, const google::protobuf::Message& message)
      : store_(store), message_(message), ranges_(reads.ranges.begin(), reads.ranges.end()) {
    const MemoryStore::RecordMap& records = store.get_records();
    for (const std::string& key : reads.list_keys()) {
      keys_.insert(key);
      const bool is_entry = get_table(key) == Table::kNarrowEntry || get_table(key) == Table::kWideEntry;
      if (const auto record = records.find(key); is_entry && record != records.end())
        keys_.insert(make_inode_key(parse_record<pb::Entry>(record->second).inode_id()));
    }
    last_id_ = get_last_id();
    store.clear_read_log();
  }
  ReadSetCheck(const ReadSetCheck&) = delete;
  ReadSetCheck& operator=(const ReadSetCheck&) = delete;

  ~ReadSetCheck() {
    const MemoryStore::ReadLog& log = store_.get_read_log();
    for (const std::string& key : log.keys) {
      const auto covers_key = [&](const KeyRange& range) { return range.begin <= key && key < range.end; };
      SHOAL_CHECK(keys_.contains(key) || std::ranges::any_of(ranges_, covers_key) || is_created_inode(key) ||
                      is_written_during_move(key) || is_updated_sum(key) || is_kept_blob(key),
                  "a read is outside the read set: key={} {}", escape_name(key), message_.ShortDebugString());
    }
    for (const KeyRange& scanned : log.ranges) {
      const auto covers_scan = [&](const KeyRange& range) {
        return range.begin <= scanned.begin && scanned.end <= range.end;
      };
      SHOAL_CHECK(std::ranges::any_of(ranges_, covers_scan),
                  "a scan is outside the read set: begin={} end={} {}", escape_name(scanned.begin),
                  escape_name(scanned.end), message_.ShortDebugString());
    }
  }

 private:
  [[nodiscard]] std::uint64_t get_last_id() const {
    const auto record = store_.get_records().find(make_key(Table::kCounters));
    return record == store_.get_records().end() ? 0 : parse_record<pb::SetCounters>(record->second).last_id();
  }

  [[nodiscard]] bool is_created_inode(const std::string& key) const {
    if (get_table(key) != Table::kInode) return false;
    const InodeId inode_id = parse_inode_id(key);
    return inode_id - get_first_hash(get_slot(inode_id)) > last_id_ &&
           (store_.has_failed() || store_.get_records().contains(key));
  }

  // A usage row or the size of a history is read only in order to change it.
  [[nodiscard]] bool is_updated_sum(const std::string& key) const {
    return (get_table(key) == Table::kProjectUsage || get_table(key) == Table::kHistorySize) &&
           (store_.has_failed() || store_.get_read_log().written_keys.contains(key));
  }

  // A blob that a history keeps adds its size to that of the history, and to its index.
  [[nodiscard]] bool is_kept_blob(const std::string& key) const {
    const auto is_index_key = [&](const std::string& written_key) {
      return written_key != key && written_key.ends_with(key);
    };
    return is_blob_key(key) &&
           (store_.has_failed() || std::ranges::any_of(store_.get_read_log().written_keys, is_index_key));
  }

  // The MoveChecksum looks up each written key of a slot. A read set cannot name the new ones.
  [[nodiscard]] bool is_written_during_move(const std::string& key) const {
    return store_.get_records().contains(make_key(Table::kMoveChecksum)) &&
           find_record_slot(key, std::nullopt) && store_.get_read_log().written_keys.contains(key);
  }

  MemoryStore& store_;
  const google::protobuf::Message& message_;
  std::set<std::string> keys_;
  std::vector<KeyRange> ranges_;
  std::uint64_t last_id_ = 0;
};

}  // namespace shoal
