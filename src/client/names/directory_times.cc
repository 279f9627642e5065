#include "client/names/directory_times.h"

#include "base/common/safety_rule.h"
#include "protocol/inode_version.h"
#include "protocol/share_lease_rules.h"

namespace shoal {
namespace {

// Programs compare times as microseconds, or as floating-point seconds.
constexpr std::int64_t kMinStepNs = Duration(1us).count();
// A time that is further ahead is that of a wrong clock, and must not persist.
constexpr Duration kMaxLead = 2s;

}  // namespace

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

bool DirectoryTimes::is_busy(InodeId directory_id) {
  const Directory* directory = directories_.find(directory_id);
  return directory != nullptr && directory->busy_time != 0;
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
  std::int64_t& busy_time = directories_[fetched.inode_id()].busy_time;
  const TimeSource source = get_time_source(fetched.directory(), router_.get_incarnation_id());
  if (source == TimeSource::kClock) {
    // Whatever the clocks' errors, each call finds a later time. So it misses no change.
    const std::int64_t current_time = router_.estimate_server_time().count();
    const std::int64_t next_time = is_enforced(SafetyRule::kKeepReportedTimes) ? busy_time + kMinStepNs : 0;
    busy_time = current_time;
    for (const std::int64_t min_time : {next_time, known_time, fetched.change_time()}) {
      if (min_time - current_time < kMaxLead.count()) busy_time = std::max(busy_time, min_time);
    }
    attributes.modification_time = attributes.change_time = busy_time;
    return;
  }
  busy_time = 0;
  if (source != TimeSource::kSoleWriter || !last_change ||
      last_change->timestamp() <= fetched.directory().modified_at())
    return;
  attributes.modification_time = get_file_time(*last_change);
  if (last_change->timestamp() > get_inode_version(fetched))
    attributes.change_time = attributes.modification_time;
}

bool DirectoryTimes::try_report_leased_times(const pb::Attributes& fetched, Attributes& attributes) {
  const std::optional<pb::Decision> last_change = find_last_change(fetched.inode_id());
  if (get_time_source(fetched.directory(), router_.get_incarnation_id()) == TimeSource::kClock ||
      !is_sufficient(fetched, last_change))
    return false;
  report_times(fetched, last_change, /*known_time=*/0, attributes);
  return true;
}

}  // namespace shoal
