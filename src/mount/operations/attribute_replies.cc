#include "mount/operations/attribute_replies.h"

#include <sys/syscall.h>

#include <algorithm>
#include <cerrno>

#include "mount/procfs/id_map.h"
#include "mount/procfs/system_call.h"
#include "posix/acl.h"

namespace shoal {
namespace {

bool is_unmapped(const AclEntry& entry) {
  return (entry.tag == ACL_USER && !is_mapped_uid(entry.id)) ||
         (entry.tag == ACL_GROUP && !is_mapped_gid(entry.id));
}

bool may_return_attribute(const SystemCall& call) {
  // The literals are getxattrat, and the three 32-bit calls of x86 and Arm.
  constexpr auto kNumbers =
      std::to_array<long>({SYS_getxattr, SYS_lgetxattr, SYS_fgetxattr, 464, 229, 230, 231});
  return call.is_io_uring_worker || std::ranges::count(kNumbers, call.number) != 0;
}

}  // namespace

void reply_value(Request& request, std::string_view value, std::size_t max_size) {
  if (max_size == 0) {
    request.send_reply(fuse_reply_xattr, value.size());
  } else if (value.size() > max_size) {
    request.send_reply(fuse_reply_err, ERANGE);
  } else {
    request.send_reply(fuse_reply_buf, value.data(), value.size());
  }
}

Task<std::string> remove_unmapped_entries(EventLoop& loop, const Request& request, std::uint32_t owner_gid,
                                          std::string value) {
  Result<Acl> acl = parse_acl(value);
  if (!acl || std::ranges::none_of(*acl, is_unmapped)) co_return value;
  const std::optional<SystemCall> call =
      co_await find_system_call(loop, request.get_thread_id(), 1s, AcceptedAbi::kAny);
  if (!call || may_return_attribute(*call)) co_return value;
  // A caller's uid and gid are always mapped. But an unmapped supplementary group can be that of any
  // unmapped entry or the unmapped owning group, whose entry then applies instead of ACL_OTHER.
  if (request.get_caller().is_in_group(kOverflowId)) {
    for (const AclEntry& entry : *acl) {
      if ((entry.tag == ACL_GROUP && is_unmapped(entry)) ||
          (entry.tag == ACL_GROUP_OBJ && !is_mapped_gid(owner_gid)))
        acl->back().permissions &=
            entry.permissions & std::ranges::find(*acl, ACL_MASK, &AclEntry::tag)->permissions;
    }
  }
  std::erase_if(*acl, is_unmapped);
  co_return encode_acl(*acl);
}

}  // namespace shoal
