#include "server/leases/page_permit_manager.h"

#include <absl/cleanup/cleanup.h>

#include <ranges>
#include <span>

#include "base/common/safety_rule.h"
#include "protocol/file_cache_rules.h"
#include "protocol/file_lock_rules.h"
#include "protocol/protocol_limits.h"
#include "server/admission/record_queues.h"
#include "server/admission/request_deadlines.h"
#include "state/namespace/inodes.h"

namespace shoal {
namespace {

// Returns 0 unless `command` changes readable content, or allows a write to later chunks.
InodeId find_changed_inode(const pb::SetCommand& command, bool has_payload) {
  const pb::SetRequest& request = command.request();
  const bool only_grants_epoch = request.has_append() && !has_payload && !command.has_staged_append();
  if (only_grants_epoch || request.reserve_chunks().purpose() == pb::ReserveChunks::PURPOSE_ABANDON) return 0;
  return find_written_inode(request);
}

bool has_nonzero_count(std::span<const std::size_t> counts) {
  return std::ranges::any_of(counts, [](std::size_t count) { return count != 0; });
}

}  // namespace

// A change under a page lease has pinned its pages, so no other lease holds them.
PagePermitManager::Change::Change(PagePermitManager& manager, const pb::SetCommand& command, bool has_payload)
    : manager_(manager),
      request_(command.request()),
      inode_id_(find_changed_inode(command, has_payload)),
      allowed_scope_(request_.page_lease_id() != 0 ? pb::PagePermit::LEASED_PAGES : pb::PagePermit::NO_PAGES),
      file_(inode_id_ != 0 ? &manager.acquire_file(inode_id_) : nullptr) {}

PagePermitManager::Change::~Change() {
  if (is_admitted_) --file_->change_counts.at(allowed_scope_);
  if (file_ != nullptr) manager_.release_file(inode_id_);
}

// Those requests may be waiting for the open write that this change closes.
bool PagePermitManager::Change::has_earlier_requests() const {
  return !is_admitted_ && !request_.write_inode().has_data_epoch() &&
         has_nonzero_count(std::span(file_->request_counts).subspan(allowed_scope_ + 1));
}

void PagePermitManager::Change::admit_change() {
  if (!std::exchange(is_admitted_, true)) ++file_->change_counts.at(allowed_scope_);
}

bool PagePermitManager::Change::try_start() {
  if (file_ == nullptr) return true;
  if (has_earlier_requests()) return false;
  admit_change();
  return file_->recall_id == 0 && manager_.find_holders(request_, allowed_scope_).empty();
}

Task<Status> PagePermitManager::Change::recall_permits() {
  const EventLoop& loop = manager_.context_.loop;
  // Overlapping changes would otherwise starve a page fault.
  for (const MonotonicTime deadline = loop.now() + kMaxQueueWait;
       has_earlier_requests() && loop.now() < deadline;)
    co_await file_->changed.wait_for(deadline - loop.now());
  admit_change();
  while (file_->recall_id != 0) co_await file_->changed.wait();
  co_return co_await manager_.run_recall(request_, allowed_scope_);
}

PagePermitManager::PagePermitManager(LeaderContext& context, HolderConnections& connections,
                                     WatchTable& watches, OpenWriteDeadlines& open_writes)
    : context_(context), connections_(connections), watches_(watches), open_writes_(open_writes) {
  tasks_.spawn(remove_expired_permits());
}

PagePermitManager::File& PagePermitManager::acquire_file(InodeId inode_id) {
  File& file = files_.try_emplace(inode_id, context_.loop).first->second;
  ++file.user_count;
  return file;
}

void PagePermitManager::release_file(InodeId inode_id) {
  const auto file = files_.find(inode_id);
  file->second.changed.notify_all();
  if (--file->second.user_count == 0) files_.erase(file);
}

// The result does not depend on the order of the messages.
void PagePermitManager::merge_permit(InodeId inode_id, std::uint64_t session_id,
                                     const pb::PagePermit& permit) {
  if (permit.sequence() == 0) return;
  pb::PagePermit& recorded = permits_[{inode_id, session_id}];
  if (permit.sequence() > recorded.sequence() ||
      (permit.sequence() == recorded.sequence() && permit.scope() < recorded.scope()))
    recorded = permit;
}

void PagePermitManager::record_permits(const pb::SetRequest& request) {
  for (const pb::PagePermit& permit : request.watch_interest().page_permits()) {
    const LeaseRecordId id(permit.inode_id(), request.session_id());
    if (watches_.get_expiry_time(id) <= context_.loop.now()) continue;
    merge_permit(id.first, id.second, permit);
    if (const Result<pb::Inode> inode = get_inode(context_.state, id.first))
      watches_.set_page_removal_time(id, get_page_removal_time(inode->attributes().size()));
  }
}

void PagePermitManager::acknowledge_recall(const pb::SetRequest& request) {
  const pb::RecallAcknowledgement& acknowledgement = request.acknowledge_recall();
  const InodeId inode_id = acknowledgement.page_permit().inode_id();
  const auto file = files_.find(inode_id);
  if (file == files_.end()) return;
  const bool is_current =
      file->second.recall_id != 0 && file->second.recall_id == acknowledgement.recall_id();
  if (acknowledgement.is_executed()) {
    file->second.is_executed |= is_current;
  } else {
    merge_permit(inode_id, request.session_id(), acknowledgement.page_permit());
    if (is_current) file->second.acknowledged_session_ids.insert(request.session_id());
  }
  file->second.acknowledged.notify_all();
}

bool PagePermitManager::has_conflicting_change(InodeId inode_id, Scope scope) const {
  const auto file = files_.find(inode_id);
  return file != files_.end() && has_nonzero_count(std::span(file->second.change_counts).first(scope));
}

bool PagePermitManager::has_conflicting_open_write(InodeId inode_id, Scope scope) {
  const Result<pb::Inode> inode = get_inode(context_.state, inode_id);
  if (!inode || !inode->attributes().stripes().has_open_writes() ||
      !is_enforced(SafetyRule::kRefusePermitDuringOpenWrite))
    return false;
  return scope == pb::PagePermit::ALL_PAGES || !inode->attributes().has_writable_pages() ||
         inode->has_unleased_writes();
}

bool PagePermitManager::can_grant(const pb::SetRequest& request) {
  const Scope scope = request.watch_interest().requested_scope();
  const InodeId inode_id = request.read_chunk().inode_id();
  return scope == pb::PagePermit::NO_PAGES ||
         (pb::PagePermit::Scope_IsValid(scope) && !has_conflicting_change(inode_id, scope) &&
          !has_conflicting_open_write(inode_id, scope));
}

Task<Status> PagePermitManager::wait_until_grantable(const pb::SetRequest& request) {
  const Scope scope = request.watch_interest().requested_scope();
  if (!pb::PagePermit::Scope_IsValid(scope))
    co_return make_error(ErrorCode::kInvalidArgument, "unknown requested_scope={}", static_cast<int>(scope));
  const InodeId inode_id = request.read_chunk().inode_id();
  File& file = acquire_file(inode_id);
  ++file.request_counts.at(scope);
  const absl::Cleanup finish = [&] {
    --file.request_counts.at(scope);
    release_file(inode_id);
  };
  const MonotonicTime deadline = context_.loop.now() + kMaxQueueWait;
  std::optional<MonotonicTime> fence_time;
  while (!can_grant(request)) {
    const MonotonicTime now = context_.loop.now();
    if (now >= deadline) co_return ErrorCode::kUnavailable;
    if (has_conflicting_change(inode_id, scope)) {
      co_await file.changed.wait_for(deadline - now);
      continue;
    }
    if (!fence_time) fence_time = open_writes_.get_grace_deadline(inode_id);
    if (now < *fence_time) {
      co_await context_.command_applied.wait_for(std::min(deadline, *fence_time) - now);
    } else {
      SHOAL_CO_TRY(co_await open_writes_.fence_open_writes(inode_id));
      fence_time.reset();
    }
  }
  co_return {};
}

PagePermitManager::Holders PagePermitManager::find_holders(const pb::SetRequest& change,
                                                           Scope allowed_scope) {
  const InodeId inode_id = find_written_inode(change);
  const std::uint64_t writer_id = change.retry_id().session_id();
  Holders holders;
  if (!is_enforced(SafetyRule::kRecallPagePermits)) return holders;
  for (auto permit = permits_.lower_bound(std::pair<InodeId, std::uint64_t>(inode_id, 0));
       permit != permits_.end() && permit->first.first == inode_id; ++permit) {
    const std::uint64_t session_id = permit->first.second;
    if (session_id == writer_id || permit->second.scope() <= allowed_scope) continue;
    if (const MonotonicTime expiry_time = watches_.get_expiry_time(permit->first);
        expiry_time > context_.loop.now())
      holders[session_id] = {expiry_time, permit->second.sequence()};
  }
  if (!is_enforced(SafetyRule::kRecallInheritedPagePermits)) return holders;
  // A former leader's grant can still be in transit, so the recall covers every sequence number.
  for (const auto& [session_id, expiry_time] : watches_.find_inherited_watches(inode_id, writer_id)) {
    if (!files_.at(inode_id).acknowledged_session_ids.contains(session_id))
      holders[session_id] = {std::max(holders[session_id].expiry_time, expiry_time), UINT64_MAX};
  }
  return holders;
}

void PagePermitManager::push_recalls(const pb::SetRequest& change, Scope allowed_scope,
                                     const Holders& holders) {
  const InodeId inode_id = find_written_inode(change);
  pb::Recall message;
  message.set_is_for_writeback(change.may_be_writeback());
  message.set_inode_id(inode_id);
  message.mutable_acknowledgement()->set_recall_id(files_.at(inode_id).recall_id);
  pb::PagePermit& permit = *message.mutable_acknowledgement()->mutable_page_permit();
  permit.set_inode_id(inode_id);
  permit.set_scope(allowed_scope);
  for (const auto& [session_id, holder] : holders) {
    message.set_session_id(session_id);
    permit.set_sequence(holder.sequence);
    connections_.push_recall(message);
  }
}

Task<Status> PagePermitManager::run_recall(const pb::SetRequest& change, Scope allowed_scope) {
  const InodeId inode_id = find_written_inode(change);
  File& file = files_.at(inode_id);
  file.recall_id = context_.loop.generate_random() | 1U;
  const absl::Cleanup finish = [&] {
    file.recall_id = 0;
    file.is_executed = false;
    file.acknowledged_session_ids.clear();
    file.changed.notify_all();
  };
  for (MonotonicTime push_time = context_.loop.now();;) {
    const MonotonicTime now = context_.loop.now();
    const Holders holders = find_holders(change, allowed_scope);
    if (holders.empty()) co_return {};
    if (file.is_executed) co_return ErrorCode::kTextBusy;
    if (now >= get_deadline(change)) co_return ErrorCode::kTimeout;
    SHOAL_CO_TRY(context_.state.check_ownership(change));
    if (now >= push_time) {
      push_recalls(change, allowed_scope, holders);
      push_time = now + watches_.get_push_period();
    }
    const MonotonicTime expiry_time =
        std::ranges::max(holders | std::views::values, {}, &Holder::expiry_time).expiry_time;
    co_await file.acknowledged.wait_for(std::min(expiry_time, push_time) - now);
  }
}

Task<> PagePermitManager::remove_expired_permits() {
  while (true) {
    co_await sleep_for(context_.loop, kLongWatchTerm);
    absl::erase_if(permits_, [this](const auto& permit) {
      return watches_.get_expiry_time(permit.first) <= context_.loop.now();
    });
  }
}

}  // namespace shoal
