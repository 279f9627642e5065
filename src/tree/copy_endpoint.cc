#include "tree/copy_endpoint.h"

#include "common/hash.h"

namespace shoal::tree {

std::string make_partial_name(std::string_view name) {
  std::string partial_name = fmt::format(".{}._shoal", name);
  if (partial_name.size() <= kMaxNameLength) return partial_name;
  return make_partial_name(fmt::format("{:016x}", hash_bytes(name)));
}

std::uint32_t get_copied_permissions(const Attributes& source, std::uint32_t uid, std::uint32_t gid) {
  return source.mode & ALLPERMS & ~(uid != source.uid ? S_ISUID : 0) & ~(gid != source.gid ? S_ISGID : 0);
}

}  // namespace shoal::tree
