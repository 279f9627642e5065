#include "state/namespace/legacy_leases.h"

#include "protocol/file_lock_rules.h"
#include "state/namespace/file_data.h"
#include "state/namespace/inodes.h"
#include "state/namespace/stripe_state.h"

namespace shoal {
namespace {

constexpr int kMaxListedWatcherCount = 8;

bool has_write_mark(const SetState& state, InodeId inode_id, std::uint64_t lease_id) {
  const pb::LeaseMark* mark = state.leases.find(make_inode_key(inode_id));
  return mark != nullptr && is_write_mark(*mark) && mark->marked_at() == lease_id;
}

}  // namespace

Status add_write_mark(SetState& state, std::uint64_t session_id, pb::Outcome& outcome) {
  const InodeId inode_id = outcome.attributes().inode_id();
  const std::string key = make_inode_key(inode_id);
  const pb::StripeState& current = outcome.attributes().stripes();
  if (session_id == 0 || state.leases.find(key) != nullptr || current.append_pending() ||
      current.has_open_writes())
    return {};
  // Buffered writes would bypass another session's page lease.
  SHOAL_ASSIGN(const std::optional<pb::Inode> inode, find_inode(state, inode_id));
  if (inode && inode->page_leases_size() > 1) return {};
  if (outcome.attributes().has_stripes()) {
    // The new epoch tells a read that is in progress that a chunk holds buffered writes.
    SHOAL_TRY(update_inode(state, inode_id, [](pb::Inode& inode) {
      pb::StripeState& stripes = *inode.mutable_attributes()->mutable_stripes();
      stripes.set_data_epoch(stripes.data_epoch() + 1);
    }));
  }
  pb::LeaseMark mark;
  mark.set_marked_at(state.get_clock());
  mark.set_writer_session_id(session_id);
  state.leases.put(key, mark);
  outcome.set_write_lease_id(mark.marked_at());
  return {};
}

Status check_write_mark(const SetState& state, const pb::SetRequest& request) {
  if (request.write_lease_id() == 0 || (!request.has_write_inode() && !request.has_reserve_chunks()) ||
      has_write_mark(state, find_written_inode(request), request.write_lease_id())) {
    return {};
  }
  return Error{ErrorCode::kIo,
               "buffered writes were lost: the write lease expired and another client used the file"};
}

Status release_write_mark(SetState& state, const pb::WriteLease& lease) {
  if (lease.fences_chunks()) return fence_write_mark(state, lease);
  if (has_write_mark(state, lease.inode_id(), lease.lease_id()))
    state.leases.remove(make_inode_key(lease.inode_id()));
  return {};
}

Status fence_write_mark(SetState& state, const pb::WriteLease& lease) {
  if (!has_write_mark(state, lease.inode_id(), lease.lease_id())) return {};
  state.leases.remove(make_inode_key(lease.inode_id()));
  SHOAL_ASSIGN(std::optional<pb::Inode> inode, find_inode(state, lease.inode_id()));
  if (!inode || !inode->attributes().has_stripes()) return {};
  SHOAL_TRY(resize_file(state, *inode, inode->attributes().size()));
  if (lease.fences_chunks()) fence_leased_writes(*inode->mutable_attributes());
  put_inode(state, *inode);
  return {};
}

Status list_watcher(SetState& state, const pb::SetRequest& request) {
  SHOAL_ASSIGN(pb::Inode inode, get_regular_file(state, request.list_watcher().inode_id()));
  auto& watchers = *inode.mutable_watchers();
  const auto existing =
      std::ranges::find(watchers, request.retry_id().session_id(), &pb::Watcher::session_id);
  if (existing != watchers.end()) {
    // The session has closed the file and opened it again.
    if (existing->sequence() > request.retry_id().sequence()) return {};
    watchers.erase(existing);
  }
  if (request.list_watcher().is_listed() && watchers.size() >= kMaxListedWatcherCount) {
    inode.mutable_attributes()->set_has_unlisted_watchers(true);
  } else if (request.list_watcher().is_listed()) {
    pb::Watcher& watcher = *watchers.Add();
    watcher.set_session_id(request.retry_id().session_id());
    watcher.set_sequence(request.retry_id().sequence());
  }
  put_inode(state, inode);
  return {};
}

void mark_record_with_term(SetState& state, const pb::MarkRecord& request) {
  const pb::LeaseMark* existing = state.leases.find(request.key());
  pb::LeaseMark mark = request.mark();
  mark.set_marked_at(state.get_clock());
  if (existing != nullptr) {
    if (is_write_mark(*existing) || is_shared_mark(*existing) != is_shared_mark(mark)) return;
    for (const std::uint64_t client_id : existing->client_ids()) {
      if (std::ranges::count(request.mark().client_ids(), client_id) == 0) mark.add_client_ids(client_id);
    }
    if (existing->term_ms() >= mark.term_ms() && existing->max_proxy_set_id() >= mark.max_proxy_set_id() &&
        existing->client_ids_size() == mark.client_ids_size())
      return;
    mark.set_marked_at(existing->marked_at());
    mark.set_term_ms(std::max(mark.term_ms(), existing->term_ms()));
    mark.set_max_proxy_set_id(std::max(mark.max_proxy_set_id(), existing->max_proxy_set_id()));
  }
  state.leases.put(request.key(), mark);
}

}  // namespace shoal
