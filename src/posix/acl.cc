#include "posix/acl.h"

#include <endian.h>
#include <linux/posix_acl_xattr.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <optional>

#include "protocol/acl_limit.h"

namespace shoal {
namespace {

constexpr unsigned kRequiredTags = ACL_USER_OBJ | ACL_GROUP_OBJ | ACL_OTHER;
constexpr unsigned kNamedTags = ACL_USER | ACL_GROUP;

// Each tag is one bit, and the required order is that of their values.
bool is_valid(const Acl& acl) {
  unsigned seen_tags = 0;
  unsigned previous_tag = 0;
  for (const AclEntry& entry : acl) {
    const bool is_named = (entry.tag & kNamedTags) != 0;
    const bool is_ordered = entry.tag > previous_tag || (is_named && entry.tag == previous_tag);
    if (!std::has_single_bit(entry.tag) || entry.tag > ACL_OTHER || !is_ordered ||
        entry.permissions > S_IRWXO || (is_named && entry.id == UINT32_MAX)) {
      return false;
    }
    seen_tags |= entry.tag;
    previous_tag = entry.tag;
  }
  return (seen_tags & kRequiredTags) == kRequiredTags && ((seen_tags & kNamedTags) == 0 || is_extended(acl));
}

// Returns the position of the mode bits that correspond to an entry, if any do.
std::optional<int> find_mode_shift(std::uint16_t tag, bool has_mask) {
  if (tag == ACL_USER_OBJ) return 6;
  if (tag == (has_mask ? ACL_MASK : ACL_GROUP_OBJ)) return 3;
  return tag == ACL_OTHER ? std::optional(0) : std::nullopt;
}

}  // namespace

Result<Acl> parse_acl(std::string_view bytes) {
  Acl acl;
  if (bytes.empty()) return acl;
  if (bytes.size() > kMaxAclSize)
    return make_error(ErrorCode::kNoSpace, "the ACL has {} bytes; the limit is {}", bytes.size(),
                      kMaxAclSize);
  posix_acl_xattr_header header = {};
  posix_acl_xattr_entry encoded = {};
  if (bytes.size() % sizeof(encoded) != sizeof(header))
    return make_error(ErrorCode::kInvalidArgument, "an ACL cannot have {} bytes", bytes.size());
  std::memcpy(&header, bytes.data(), sizeof(header));
  if (le32toh(header.a_version) != POSIX_ACL_XATTR_VERSION)
    return make_error(ErrorCode::kUnsupported, "the ACL has version {}, not 2", le32toh(header.a_version));
  for (std::size_t offset = sizeof(header); offset < bytes.size(); offset += sizeof(encoded)) {
    std::memcpy(&encoded, &bytes[offset], sizeof(encoded));
    AclEntry& entry = acl.emplace_back(AclEntry{le16toh(encoded.e_tag), le16toh(encoded.e_perm)});
    if ((entry.tag & kNamedTags) != 0) entry.id = le32toh(encoded.e_id);
  }
  if (acl.empty() || is_valid(acl)) return acl;
  return Error{ErrorCode::kInvalidArgument, "the ACL has a missing, repeated, misplaced or malformed entry"};
}

std::string encode_acl(const Acl& acl) {
  if (acl.empty()) return {};
  const posix_acl_xattr_header header{htole32(POSIX_ACL_XATTR_VERSION)};
  std::string bytes(reinterpret_cast<const char*>(&header), sizeof(header));
  for (const AclEntry& entry : acl) {
    const posix_acl_xattr_entry encoded{htole16(entry.tag), htole16(entry.permissions), htole32(entry.id)};
    bytes.append(reinterpret_cast<const char*>(&encoded), sizeof(encoded));
  }
  return bytes;
}

Result<Acl> get_access_acl(const Attributes& inode) {
  SHOAL_ASSIGN(Acl acl, parse_acl(inode.access_acl));
  const bool has_mask = is_extended(acl);
  for (AclEntry& entry : acl) {
    if (const std::optional<int> shift = find_mode_shift(entry.tag, has_mask))
      entry.permissions = (inode.mode >> *shift) & S_IRWXO;
  }
  return acl;
}

bool is_extended(const Acl& acl) { return std::ranges::find(acl, ACL_MASK, &AclEntry::tag) != acl.end(); }

std::uint32_t to_mode_bits(const Acl& acl) {
  const bool has_mask = is_extended(acl);
  std::uint32_t mode_bits = 0;
  for (const AclEntry& entry : acl) {
    if (const std::optional<int> shift = find_mode_shift(entry.tag, has_mask))
      mode_bits |= entry.permissions << *shift;
  }
  return mode_bits;
}

Status inherit_permissions(const Attributes& directory, std::uint32_t umask, NewFile& file) {
  if (S_ISLNK(file.mode)) return {};
  SHOAL_ASSIGN(const Acl acl, parse_acl(directory.default_acl));
  file.mode &= acl.empty() ? ~umask : ~ACCESSPERMS | to_mode_bits(acl);
  if (is_extended(acl)) file.access_acl = directory.default_acl;
  if (S_ISDIR(file.mode)) file.default_acl = directory.default_acl;
  return {};
}

}  // namespace shoal
