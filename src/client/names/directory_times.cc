#include "client/names/directory_times.h"

#include "base/common/safety_rule.h"
#include "protocol/inode_version.h"
#include "protocol/share_lease_rules.h"

namespace shoal {
namespace {

constexpr Duration kDirectCallPeriod = 100ms;

}  // namespace

void add_directory_change(const pb::Attributes& fetched, const pb::Decision& change, Attributes& attributes) {
  if (change.timestamp() <= fetched.directory().modified_at()) return;
  attributes.modification_time = get_file_time(change);
  if (change.timestamp() > get_inode_version(fetched)) attributes.change_time = attributes.modification_time;
}

void DirectoryTimes::finish_change(InodeId directory_id, const pb::Decision* commit) {
  PendingChanges& pending = pending_changes_.at(directory_id);
  pending.may_precede_last_change |= commit != nullptr;
  if (--pending.count == 0) pending_changes_.erase(directory_id);
  if (commit == nullptr) return;
  Directory& directory = directories_[directory_id];
  if (!directory.last_change || commit->timestamp() > directory.last_change->timestamp())
    directory.last_change = *commit;
  if (listener) listener(directory_id);
}

void DirectoryTimes::abandon_change(InodeId directory_id) {
  pending_changes_.at(directory_id).may_precede_last_change = true;
  if (listener) listener(directory_id);
}

std::optional<pb::Decision> DirectoryTimes::find_last_change(InodeId directory_id) {
  const Directory* directory = directories_.find(directory_id);
  const auto pending = pending_changes_.find(directory_id);
  if (directory == nullptr || (pending != pending_changes_.end() && pending->second.may_precede_last_change &&
                               is_enforced(SafetyRule::kCountPendingDirectoryChanges)))
    return std::nullopt;
  return directory->last_change;
}

bool DirectoryTimes::is_sufficient(const pb::Attributes& fetched,
                                   const std::optional<pb::Decision>& last_change) const {
  const TimeSource source = get_time_source(fetched.directory(), router_.get_incarnation_id());
  if (source != TimeSource::kSoleWriter) return source != TimeSource::kShares;
  return last_change && fetched.directory().share_lease().writer_id() == session_id_;
}

void DirectoryTimes::record_poll(InodeId directory_id, bool is_shared) {
  directories_[directory_id].direct_call_deadline =
      router_.get_loop().now() + (is_shared ? 0ms : kDirectCallPeriod);
}

bool DirectoryTimes::may_use_proxy(InodeId directory_id) {
  return router_.get_loop().now() >= directories_[directory_id].direct_call_deadline;
}

}  // namespace shoal
