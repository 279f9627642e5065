// The user on whose behalf an operation runs, and the checks that a kernel has already made for that user.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "client/types.h"

namespace shoal {

// The uid and gid that root acts as under a root-squash credential.
constexpr std::uint32_t kAnonymousId = 65534;

// The inodes whose permissions this layer checks. A kernel has checked those of the others.
enum class CheckScope : std::uint8_t { kAllInodes, kInodesOfRoot, kNoInodes };

// The functions may be expensive, so they are called only when a result depends on them.
struct Caller {
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  std::function<bool(std::uint32_t gid)> has_supplementary_group;  // Empty: none.
  std::function<bool()> has_capabilities;                          // Asked of uid 0. Empty: it has them.
  // True if the kernel has no id for `gid` and so ignores it, but the caller may be a member. Empty: false.
  std::function<bool(std::uint32_t gid)> may_have_unmapped_group;
  // True if the caller's capabilities cover an inode with these ids, as in a user namespace. Empty: false.
  std::function<bool(std::uint32_t uid, std::uint32_t gid)> has_capabilities_over;
  // has_supplementary_group then only tells whether the caller may be a member.
  bool has_unknown_groups = false;
  // A kernel's verdict on whether the operation keeps setuid and setgid, which takes CAP_FSETID.
  std::optional<bool> keeps_privilege_bits;
  std::uint32_t umask = 0;
  bool is_read_only = false;
  bool keeps_access_times = false;
  CheckScope check_scope = CheckScope::kAllInodes;

  [[nodiscard]] bool is_root() const { return uid == 0 && (!has_capabilities || has_capabilities()); }
  [[nodiscard]] bool is_in_group(std::uint32_t group_id) const;
  [[nodiscard]] bool is_owner_or_root(const Attributes& inode) const { return uid == inode.uid || is_root(); }
  [[nodiscard]] bool may_keep_privilege_bits() const;
  [[nodiscard]] bool needs_check(const Attributes& inode) const;
};

// For an inode or an owner that has changed since the kernel's check.
Caller discard_kernel_checks(Caller caller);
// Applies a root-squash credential. The kernel's checks no longer count where user or group 0 can matter.
Caller squash_root(Caller caller);

}  // namespace shoal
