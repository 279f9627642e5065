#include "server/leases/lease_log.h"

#include <absl/cleanup/cleanup.h>

#include "protocol/file_cache_rules.h"

namespace shoal {

pb::LeaseRelease make_release(LeaseRecordId id, std::uint64_t sequence, bool keeps_watch) {
  pb::LeaseRelease release;
  release.set_inode_id(id.first);
  release.set_holder_id(id.second);
  release.set_sequence(sequence);
  release.set_keeps_watch(keeps_watch);
  return release;
}

bool LeaseLog::is_logged(LeaseRecordId id, std::uint64_t sequence) const {
  const pb::LeaseRecord* record = context_.state.lease_records.find_record(id);
  return record != nullptr && record->sequence() >= sequence && !released_ids_.contains(id);
}

Task<Status> LeaseLog::add_record(LeaseRecordId id, std::uint64_t sequence) {
  pb::SetCommand command;
  pb::LeaseRecord& record = *command.mutable_update_leases()->mutable_added();
  record.set_inode_id(id.first);
  record.set_holder_id(id.second);
  record.set_sequence(sequence);
  const auto position = added_ids_.insert(id);
  const absl::Cleanup finish = [&] { added_ids_.erase(position); };
  co_return to_status((co_await context_.propose(command)).outcome());
}

void LeaseLog::start_adding_record(LeaseRecordId id, std::uint64_t sequence) {
  if (!added_ids_.contains(id) && !context_.log.is_out_of_space()) tasks_.spawn(add_record(id, sequence));
}

void LeaseLog::start_releases(std::span<const pb::LeaseRelease> releases, Urgency urgency) {
  pb::SetCommand command;
  for (const pb::LeaseRelease& release : releases) {
    const LeaseRecordId id(release.inode_id(), release.holder_id());
    if (context_.state.lease_records.find_record(id) == nullptr && !added_ids_.contains(id)) continue;
    *command.mutable_update_leases()->add_releases() = release;
    if (command.update_leases().releases_size() == kMaxLeaseReleaseCount)
      tasks_.spawn(propose_releases(std::exchange(command, {}), urgency));
  }
  if (command.has_update_leases()) tasks_.spawn(propose_releases(std::move(command), urgency));
}

Task<> LeaseLog::propose_releases(pb::SetCommand command, Urgency urgency) {
  std::vector<std::multiset<LeaseRecordId>::iterator> positions;
  for (const pb::LeaseRelease& release : command.update_leases().releases()) {
    if (!release.keeps_watch())
      positions.push_back(released_ids_.emplace(release.inode_id(), release.holder_id()));
  }
  static_cast<void>(co_await context_.propose(command, {}, urgency));
  for (const auto position : positions) released_ids_.erase(position);
}

}  // namespace shoal
