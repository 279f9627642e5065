#include "server/data/pending_appends.h"

#include "state/namespace/inodes.h"

namespace shoal {

std::uint64_t PendingAppends::get_epoch(InodeId inode_id) {
  const Result<pb::Inode> inode = get_inode(context_.state, inode_id);
  if (!inode || !inode->attributes().stripes().append_pending()) return 0;
  return inode->attributes().stripes().data_epoch();
}

void PendingAppends::record_renewal(InodeId inode_id, std::uint64_t epoch) {
  RenewalTimes& times = find_or_add_times(inode_id, epoch);
  times.renewal_time = times.contact_time = context_.loop.now();
}

Duration PendingAppends::measure_idle_time(InodeId inode_id, std::uint64_t epoch) {
  return context_.loop.now() - find_or_add_times(inode_id, epoch).renewal_time;
}

void PendingAppends::record_keepalive(InodeId inode_id) {
  if (const std::uint64_t epoch = get_epoch(inode_id); epoch != 0)
    find_or_add_times(inode_id, epoch).contact_time = context_.loop.now();
}

Duration PendingAppends::measure_time_since_contact(InodeId inode_id, std::uint64_t epoch) {
  return context_.loop.now() - find_or_add_times(inode_id, epoch).contact_time;
}

PendingAppends::RenewalTimes& PendingAppends::find_or_add_times(InodeId inode_id, std::uint64_t epoch) {
  const MonotonicTime now = context_.loop.now();
  return renewal_times_.try_emplace({inode_id, epoch}, RenewalTimes{now, now}).first->second;
}

void PendingAppends::remove_ended_appends() {
  std::erase_if(renewal_times_, [this](const auto& item) {
    const auto [inode_id, epoch] = item.first;
    return epoch == 0 || get_epoch(inode_id) != epoch;
  });
}

}  // namespace shoal
