#include "client/names/directory_times.h"

#include "base/common/safety_rule.h"
#include "protocol/inode_version.h"
#include "protocol/share_lease_rules.h"

namespace shoal {
namespace {

// Programs compare times as microseconds, or as floating-point seconds.
constexpr std::int64_t kMinStepNs = Duration(1us).count();
// A time that is further ahead is that of a wrong clock, and must not persist.
constexpr Duration kMaxReversal = 2s;
// Only a session that is changing a busy directory caches its times. Any other sees each change at once.
constexpr Duration kWriterPeriod = 1s;

// False if the modification time was given by a caller.
bool has_derived_modification_time(const pb::Attributes& attributes) {
  return attributes.directory().modified_at() - attributes.modification_time() ==
         get_inode_version(attributes) - attributes.change_time();
}

}  // namespace

std::int64_t DirectoryTimes::ReportedTime::advance_time(Timestamp timestamp, std::int64_t actual_time,
                                                        bool may_be_ahead) {
  if (timestamp <= set_at) return time;
  set_at = timestamp;
  const bool keeps_time = may_be_ahead && time >= actual_time && time - actual_time < kMaxReversal.count() &&
                          is_enforced(SafetyRule::kKeepReportedTimes);
  return time = keeps_time ? time + kMinStepNs : actual_time;
}

void DirectoryTimes::finish_change(InodeId directory_id, const pb::Decision* commit) {
  PendingChanges& pending = pending_changes_.at(directory_id);
  pending.may_precede_last_change |= commit != nullptr;
  if (--pending.count == 0) pending_changes_.erase(directory_id);
  if (commit == nullptr) return;
  Directory& directory = directories_[directory_id];
  if (!directory.last_change || commit->timestamp() > directory.last_change->timestamp())
    directory.last_change = *commit;
  directory.last_change_time = router_.get_loop().now();
  invalidate_times(directory_id);
}

void DirectoryTimes::abandon_change(InodeId directory_id) {
  pending_changes_.at(directory_id).may_precede_last_change = true;
  invalidate_times(directory_id);
}

void DirectoryTimes::record_listing(InodeId directory_id) {
  const Directory* directory = directories_.find(directory_id);
  if (directory != nullptr && router_.get_loop().now() < directory->lead_end_time)
    invalidate_times(directory_id);
}

void DirectoryTimes::invalidate_times(InodeId directory_id) {
  directories_[directory_id].lead_end_time = MonotonicTime::min();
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

void DirectoryTimes::report_times(const pb::Attributes& fetched,
                                  const std::optional<pb::Decision>& last_change, std::int64_t known_time,
                                  Attributes& attributes) {
  Directory& directory = directories_[fetched.inode_id()];
  Timestamp modified_at = fetched.directory().modified_at();
  Timestamp changed_at = get_inode_version(fetched);
  const Timestamp lease_changed_at = fetched.directory().share_lease().changed_at();
  directory.lease_changed_at = std::max(directory.lease_changed_at, lease_changed_at);
  const TimeSource source = get_time_source(fetched.directory(), router_.get_incarnation_id());
  if (source == TimeSource::kSoleWriter && last_change && last_change->timestamp() > modified_at) {
    attributes.modification_time = get_file_time(*last_change);
    if (last_change->timestamp() > changed_at) attributes.change_time = attributes.modification_time;
    modified_at = last_change->timestamp();
    changed_at = std::max(changed_at, modified_at);
  } else if (source == TimeSource::kClock && lease_changed_at == directory.lease_changed_at) {
    const std::int64_t current_time = router_.estimate_server_time().count();
    const std::int64_t min_time = known_time - current_time < kMaxReversal.count() ? known_time : 0;
    attributes.modification_time = attributes.change_time =
        std::max(current_time + kBusyTimeLead.count(), min_time);
    directory.lead_end_time = router_.get_loop().now() + kBusyTimeLead;
    directory.modification_time.set_at = directory.change_time.set_at = 0;
    directory.was_busy = true;
  } else if (!has_derived_modification_time(fetched) && modified_at > directory.modification_time.set_at) {
    directory.was_busy = false;
  }
  attributes.modification_time =
      directory.modification_time.advance_time(modified_at, attributes.modification_time, directory.was_busy);
  attributes.change_time =
      directory.change_time.advance_time(changed_at, attributes.change_time, directory.was_busy);
}

MonotonicTime DirectoryTimes::repeat_times(const pb::Attributes& fetched, Attributes& attributes) {
  if (get_time_source(fetched.directory(), router_.get_incarnation_id()) != TimeSource::kClock) {
    const std::optional<pb::Decision> last_change = find_last_change(fetched.inode_id());
    if (!is_sufficient(fetched, last_change)) return MonotonicTime::min();
    report_times(fetched, last_change, /*known_time=*/0, attributes);
    return MonotonicTime::max();
  }
  const Directory& directory = directories_[fetched.inode_id()];
  attributes.modification_time = directory.modification_time.time;
  attributes.change_time = directory.change_time.time;
  const bool is_writer = router_.get_loop().now() < directory.last_change_time + kWriterPeriod;
  return is_writer ? directory.lead_end_time : MonotonicTime::min();
}

}  // namespace shoal
