// The Client operations on one inode's attributes, symbolic link target and extended attributes.
#include "client/cache/page_lease.h"
#include "client/client.h"
#include "client/data/write_queue.h"
#include "client/locks/lock_grant.h"
#include "client/names/lookup.h"
#include "client/session.h"

namespace shoal {
namespace {

Task<Result<pb::Inode>> fetch_inode(Session& session, InodeId inode_id) {
  if (const auto prefetched = session.walks.batches.find_inode(inode_id)) {
    pb::Inode inode;
    *inode.mutable_attributes() = prefetched->attributes;
    inode.set_symlink_target(prefetched->details.symlink_target());
    *inode.mutable_extended_attributes() = prefetched->details.extended_attributes();
    co_return std::move(inode);
  }
  const LeasedRead read{.inode_id = inode_id, .operation = pb::SetRequest::kGetInode};
  const pb::Attributes* shared = session.leases.find_shared_attributes(inode_id);
  Task<SetReply> call = shared != nullptr && !shared->has_directory()
                            ? session.leases.read_shared(read)
                            : session.router.call_slot(get_slot(inode_id), make_owner_request(read));
  SetReply reply = co_await call;
  SHOAL_CO_TRY(reply.get_status());
  co_return std::move(*reply.response.mutable_inode());
}

pb::SetAttributes encode_changes(InodeId inode_id, const AttributeChanges& changes) {
  pb::SetAttributes update;
  update.set_inode_id(inode_id);
  if (changes.permissions) update.set_permissions(*changes.permissions);
  update.set_kept_permissions(changes.kept_permissions);
  if (changes.access_acl) update.set_access_acl(*changes.access_acl);
  if (changes.default_acl) update.set_default_acl(*changes.default_acl);
  if (changes.checked_uid) update.set_checked_uid(*changes.checked_uid);
  if (changes.uid) update.set_uid(*changes.uid);
  if (changes.gid) update.set_gid(*changes.gid);
  if (changes.size) update.set_size(*changes.size);
  update.set_access_time_now(changes.access_time == kCurrentTime);
  update.set_modification_time_now(changes.modification_time == kCurrentTime);
  if (changes.access_time && !update.access_time_now()) update.set_access_time(*changes.access_time);
  if (changes.modification_time && !update.modification_time_now()) {
    update.set_modification_time(*changes.modification_time);
  }
  return update;
}

Task<Result<Attributes>> send_changes(Session& session, InodeId inode_id, const AttributeChanges& changes,
                                      std::shared_ptr<LockGrant> grant) {
  // The earlier writes must not clear a bit that this change sets.
  if ((changes.permissions.value_or(0) & ~changes.kept_permissions & (S_ISUID | S_ISGID)) != 0)
    session.unprivileged_writes.erase(inode_id);
  pb::SetRequest request;
  *request.mutable_set_attributes() = encode_changes(inode_id, changes);
  const SetReply reply =
      co_await call_under_grant(session, std::move(grant), get_slot(inode_id), std::move(request));
  SHOAL_CO_TRY(reply.get_status());
  co_return session.import_attributes(reply.response.outcome().attributes());
}

// The writeback of a mapping's earlier stores would replace the time in `changes`, so this first recalls
// every page.
Task<Result<Attributes>> set_modification_time(Session& session, InodeId inode_id,
                                               const AttributeChanges& changes) {
  SHOAL_CO_ASSIGN(const pb::Attributes current, co_await fetch_attributes(session, inode_id));
  if (!current.has_writable_pages())
    co_return co_await send_changes(session, inode_id, changes, /*grant=*/nullptr);
  const std::shared_ptr<PageLease> lease = PageLease::get_instance(session, inode_id);
  SHOAL_CO_ASSIGN(const PageLease::Pin pin,
                  co_await lease->pin_pages(get_pages(0), PageLease::Purpose::kAccess));
  co_return co_await send_changes(session, inode_id, changes, /*grant=*/nullptr);
}

}  // namespace

void Client::record_read(InodeId inode_id, std::int64_t known_access_time) {
  session_->access_times.record_read(inode_id, known_access_time);
}

Task<Result<Attributes>> Client::set_attributes(InodeId inode_id, AttributeChanges changes) {
  const std::shared_ptr<WriteQueue> queue = get_write_queue(inode_id);
  if (queue->has_writes()) {
    if (changes.access_time) co_await session_->access_times.cancel_update(inode_id);
    SHOAL_CO_ASSIGN(const std::optional<pb::Attributes> saved,
                    co_await queue->try_save_with_changes(encode_changes(inode_id, changes)));
    if (saved) co_return session_->import_attributes(*saved);
  }
  SHOAL_CO_ASSIGN(const WriteQueue::Exclusion exclusion, co_await queue->exclude_writes());
  if (changes.access_time) co_await session_->access_times.cancel_update(inode_id);
  const std::shared_ptr<LockGrant> grant = changes.size ? find_lock_grant(*session_, inode_id) : nullptr;
  const auto start = [&] { return send_changes(*session_, inode_id, changes, grant); };
  if (!changes.size) {
    if (changes.modification_time.value_or(kCurrentTime) == kCurrentTime) co_return co_await start();
    co_return co_await set_modification_time(*session_, inode_id, changes);
  }
  const std::shared_ptr<PageLease> lease = get_page_lease(inode_id);
  PageLease::Access access{
      .pages = get_pages(*changes.size), .purpose = PageLease::Purpose::kTruncation, .may_extend_file = true};
  const auto truncate_file = [&]() -> Task<Result<Attributes>> {
    while (true) {
      Result<Attributes> attributes = co_await start();
      if (attributes && *changes.size == 0) session_->writeback_errors.record_emptied_file(inode_id);
      if (attributes) queue->record_truncation(*attributes);
      if (attributes) co_return attributes;
      // The request has waited behind another client's append. With checked_uid, the caller repeats it.
      if (attributes.code() == ErrorCode::kConflict && !changes.checked_uid) continue;
      SHOAL_CO_TRY(co_await lease->replace_lost_lease(access, attributes.error()));
    }
  };
  co_return co_await lease->run_access(access, truncate_file);
}

void Client::set_writer_privilege(InodeId inode_id, bool keeps_privilege_bits) {
  if (keeps_privilege_bits) {
    session_->unprivileged_writes.erase(inode_id);
  } else {
    session_->unprivileged_writes.insert(inode_id);
  }
}

Task<Result<std::string>> Client::read_symlink(InodeId inode_id) {
  SHOAL_CO_ASSIGN(const pb::Inode inode, co_await fetch_inode(*session_, inode_id));
  if (!S_ISLNK(inode.attributes().mode())) co_return ErrorCode::kInvalidArgument;
  co_return inode.symlink_target();
}

Task<Result<std::vector<std::pair<std::string, std::string>>>> Client::get_extended_attributes(
    InodeId inode_id) {
  SHOAL_CO_ASSIGN(const pb::Inode inode, co_await fetch_inode(*session_, inode_id));
  std::vector<std::pair<std::string, std::string>> attributes;
  for (const pb::ExtendedAttribute& attribute : inode.extended_attributes()) {
    attributes.emplace_back(attribute.name(), attribute.value());
  }
  co_return attributes;
}

Task<Status> Client::set_extended_attribute(InodeId inode_id, std::string name,
                                            std::optional<std::string> value, ExtendedAttributeMode mode) {
  SHOAL_CO_TRY(co_await drain_buffered_writes(*session_, inode_id));
  pb::SetRequest request;
  pb::SetExtendedAttribute& update = *request.mutable_set_extended_attribute();
  update.set_inode_id(inode_id);
  update.set_name(std::move(name));
  // Only payloads wait for the server's admission budget.
  std::vector<Bytes> payloads;
  if (value && value->size() > kFileBlockSize) {
    payloads.emplace_back(*std::move(value));
  } else if (value) {
    update.set_value(*std::move(value));
  }
  update.set_must_exist(mode == ExtendedAttributeMode::kReplace);
  update.set_must_not_exist(mode == ExtendedAttributeMode::kCreate);
  const SetReply reply =
      co_await session_->call_mutation(get_slot(inode_id), std::move(request), std::move(payloads));
  co_return reply.get_status();
}

}  // namespace shoal
