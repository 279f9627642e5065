#include "posix/attribute_changes.h"

#include "posix/permissions.h"

namespace shoal::posix {
namespace {

bool depends_on_owner(AttributeChanges changes) {
  changes.size.reset();
  return !is_empty(changes);
}

Task<Result<Attributes>> read_permissions(Client& client, const Caller& caller, const ChangedInode& inode,
                                          const AttributeChanges& changes) {
  if (inode.permissions) co_return *inode.permissions;
  const bool may_clear_bits =
      changes.uid || changes.gid || changes.is_chown || (changes.size && !caller.may_keep_privilege_bits());
  if (inode.kernel_checked_uid && caller.check_scope == CheckScope::kNoInodes && !may_clear_bits)
    co_return Attributes{.inode_id = inode.inode_id, .uid = *inode.kernel_checked_uid};
  co_return co_await client.get_permissions(inode.inode_id);
}

}  // namespace

Task<Result<Attributes>> change_attributes(Client& client, const Caller& caller, ChangedInode inode,
                                           AttributeChanges changes) {
  if (caller.is_read_only) co_return ErrorCode::kReadOnly;
  const bool needs_owner = depends_on_owner(changes);
  while (true) {
    SHOAL_CO_ASSIGN(const Attributes permissions, co_await read_permissions(client, caller, inode, changes));
    if (needs_owner && inode.requires_ownership && permissions.uid != caller.uid)
      co_return ErrorCode::kStaleHandle;
    const bool is_check_outdated = needs_owner && inode.kernel_checked_uid != permissions.uid;
    SHOAL_CO_ASSIGN(AttributeChanges authorized,
                    authorize_changes(is_check_outdated ? discard_kernel_checks(caller) : caller, permissions,
                                      changes, inode.is_open_for_writing));
    if (needs_owner) authorized.checked_uid = permissions.uid;
    const Result<Attributes> changed = co_await client.set_attributes(inode.inode_id, std::move(authorized));
    if (changed.code() != ErrorCode::kConflict) co_return changed;
    inode.kernel_checked_uid.reset();
    inode.permissions.reset();
  }
}

Task<Status> clear_privilege_bits(Client& client, const Caller& caller, Attributes& inode) {
  client.set_writer_privilege(inode.inode_id, caller.may_keep_privilege_bits());
  const std::uint32_t cleared_bits = get_bits_cleared_by_write(caller, inode);
  if (cleared_bits == 0) co_return {};
  const AttributeChanges changes{.permissions = 0, .kept_permissions = ALLPERMS & ~cleared_bits};
  SHOAL_CO_ASSIGN(inode, co_await client.set_attributes(inode.inode_id, changes));
  co_return {};
}

}  // namespace shoal::posix
