// The sessions that may hold logged watches and write leases. It writes through to the Store, and mirrors the
// records in memory. A record moves with the slot of its file.
//
// Invariants:
// - A release removes only what its holder requested before it, so a late or repeated one is harmless.
// - A write lease is granted only to the holder of a file's only record, and keeps that record.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "proto/file_cache.pb.h"
#include "protocol/interval_set.h"
#include "state/namespace/keys.h"

namespace shoal {

// The records with this inode id belong to the set, and name the clients that it serves as a proxy.
constexpr InodeId kProxyClientsId = 0;

using LeaseRecordId = std::pair<InodeId, std::uint64_t /*holder_id*/>;

// Returns the items of one inode in an ordered map with LeaseRecordId keys.
auto get_inode_items(auto& map, InodeId inode_id) {
  return std::ranges::subrange(map.lower_bound(LeaseRecordId(inode_id, 0)),
                               map.upper_bound(LeaseRecordId(inode_id, UINT64_MAX)));
}

// Pointers to records are valid until the records change.
class LeaseRecords {
 public:
  explicit LeaseRecords(Store& store) : store_(store) {}

  Status load_proxy_clients();
  Status load_slot_records(const SlotSet& owned_slots);
  // Merges `added` into the holder's record.
  void add_record(const pb::LeaseRecord& added);
  void apply_release(std::uint64_t holder_id, const pb::LeaseRelease& release);
  // Has no effect unless the file's write lease has that id.
  void record_silence(InodeId inode_id, std::uint64_t write_lease_id, std::uint32_t silence_ms);

  [[nodiscard]] const pb::LeaseRecord* find_record(LeaseRecordId id) const;
  // Returns the record with the file's write lease, or null.
  [[nodiscard]] const pb::LeaseRecord* find_write_lease(InodeId inode_id) const;
  [[nodiscard]] bool has_write_leases() const { return !write_lease_holders_.empty(); }
  [[nodiscard]] const auto& get_write_lease_holders() const { return write_lease_holders_; }
  // True if a record of the file has is_writer, and a holder for which `predicate` is true.
  [[nodiscard]] bool has_writer(InodeId inode_id, const auto& predicate) const {
    return std::ranges::any_of(get_inode_items(writers_, inode_id), predicate, &LeaseRecordId::second);
  }
  [[nodiscard]] const auto& get_records() const { return records_; }

  void record_inode_change(InodeId inode_id);
  // A hint for the leader. While it has a value, it collects the changed inodes that have records.
  std::optional<absl::btree_set<InodeId>> changed_inode_ids;

 private:
  bool load_record(std::string_view key, std::string_view value);
  void index_record(const pb::LeaseRecord& record);

  Store& store_;
  std::map<LeaseRecordId, pb::LeaseRecord> records_;
  absl::btree_set<LeaseRecordId> writers_;
  absl::btree_map<InodeId, std::uint64_t> write_lease_holders_;
};

}  // namespace shoal
