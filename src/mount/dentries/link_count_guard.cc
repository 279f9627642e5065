#include "mount/dentries/link_count_guard.h"

#include "mount/procfs/system_call.h"

namespace shoal {
namespace {

// Discarded replies also withhold sizes and permissions. After this long, a pending decrement can instead
// make link fail until the next refresh.
constexpr Duration kMaxDiscardDuration = 2s;
constexpr Duration kSystemCallTimeout = 1s;
// The refresh needs the root's lock. The caller of any LOOKUP can hold it, or block a call that does.
constexpr Duration kLookupRefreshTimeout = 50ms;

}  // namespace

Task<Status> LinkCountGuard::run_removal(NodeId node_id, NodeId parent, pid_t thread_id,
                                         Task<Status> removal) {
  NodeState* node = nodes_.find_state(node_id);
  if (node == nullptr || node->found_link_count < 2) co_return co_await removal;
  node->may_have_zero_link_count = true;
  Removal entry{.reply = replies_.add_reply(thread_id, parent), .former_link_count = node->found_link_count};
  removals_[node_id] = entry;
  const Status status = co_await removal;
  entry.reply_time = loop_.now();
  removals_[node_id] = entry;
  co_return status;
}

const LinkCountGuard::Removal* LinkCountGuard::find_pending_removal(NodeId node_id) {
  const Removal* removal = removals_.find(node_id);
  if (removal == nullptr || !removal->reply_time || !replies_.poll_reply(removal->reply)) return removal;
  removals_.erase(node_id);
  return nullptr;
}

std::uint32_t LinkCountGuard::get_applicable_count(NodeId node_id, std::uint32_t link_count) {
  const Removal* removal = find_pending_removal(node_id);
  if (removal == nullptr || loop_.now() - removal->reply_time.value_or(loop_.now()) >= kMaxDiscardDuration)
    return link_count;
  return std::max(link_count, removal->former_link_count);
}

Task<> LinkCountGuard::prepare_lookup(NodeId node_id, pid_t thread_id, std::uint32_t link_count) {
  NodeState* node = nodes_.find_state(node_id);
  if (node == nullptr) co_return;
  node->found_link_count = link_count;
  if (!node->may_have_zero_link_count) co_return;
  const std::optional<SystemCall> call = co_await find_system_call(loop_, thread_id, kSystemCallTimeout);
  if (!call || call->is_io_uring_worker) {
    co_await refresh_count(node_id, kLookupRefreshTimeout);
  } else if (call->is_link()) {
    link_sources_[thread_id] = node_id;
  }
}

Task<> LinkCountGuard::prepare_check(pid_t thread_id) {
  const NodeId* source = link_sources_.find(thread_id);
  if (source == nullptr) co_return;
  const NodeId node_id = *source;
  link_sources_.erase(thread_id);
  // If the LOOKUP was of the destination, that link has failed, and this request is the first of a later
  // call.
  const std::optional<SystemCall> call = co_await find_system_call(loop_, thread_id, kSystemCallTimeout);
  if (call && call->is_link()) co_await refresh_count(node_id, PermissionInstaller::kTimeout);
}

Task<> LinkCountGuard::refresh_count(NodeId node_id, Duration timeout) {
  if (nodes_.find_state(node_id) == nullptr) co_return;
  const bool is_decrement_pending = find_pending_removal(node_id) != nullptr;
  const bool is_refreshed = co_await installer_.wait_for_installation(node_id, timeout);
  NodeState* node = nodes_.find_state(node_id);
  if (node != nullptr && is_refreshed && !is_decrement_pending && removals_.find(node_id) == nullptr)
    node->may_have_zero_link_count = false;
}

}  // namespace shoal
