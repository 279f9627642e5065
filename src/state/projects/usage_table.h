// The usage of projects. A kProjectUsage row sums the inodes of one slot, project, user and group, and moves
// with its slot. Every replica keeps the sums over the set's slots in memory, so no query reads a row.
//
// Invariants: each row equals the sum of get_charged_usage over its inodes, and an empty row has no record.
// Inodes outside every project have no rows.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "protocol/projects.h"
#include "state/namespace/keys.h"

namespace shoal {

struct UsageKeyParts {
  Slot slot = 0;
  ProjectId project_id = kNoProject;
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
};

constexpr std::size_t kUsageKeySize =
    1 + sizeof(std::uint16_t) + sizeof(ProjectId) + 2 * sizeof(std::uint32_t);

// Returns the key of the row that counts the inode.
std::string make_usage_key(const pb::Attributes& attributes);
UsageKeyParts parse_usage_key(std::string_view key);

class UsageTable {
 public:
  struct Sums {
    pb::ProjectUsage total;
    absl::btree_map<std::pair<std::uint32_t, std::uint32_t>, pb::ProjectUsage> by_owner;  // By uid and gid.
  };

  explicit UsageTable(Store& store) : store_(store) {}

  // Makes the sums cover no slot.
  void clear_sums();
  // Makes the sums cover `slots`. It reads the rows of the slots that are added or removed.
  Status select_slots(const SlotSet& slots);
  // Call it before the inode's record changes. `attributes` is the new state, or the last one of a removal.
  void record_inode_write(const pb::Attributes& attributes, bool is_removal);

  // A project stays listed after its usage has become zero, so that a new leader reports that too.
  [[nodiscard]] const absl::btree_map<ProjectId, Sums>& get_sums() const { return sums_; }
  [[nodiscard]] const pb::ProjectUsage& get_total(ProjectId project_id) const;

  // A hint for the leader: the projects whose sums have changed since it last cleared this.
  absl::btree_set<ProjectId> changed_ids;

 private:
  void change_row(const std::string& key, const pb::ProjectUsage& difference);
  void change_sums(const UsageKeyParts& key, const pb::ProjectUsage& usage, int factor);
  Status add_rows(const SlotSet& slots, int factor);

  Store& store_;
  SlotSet slots_;
  absl::btree_map<ProjectId, Sums> sums_;
};

}  // namespace shoal
