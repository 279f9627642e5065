#include "tools/tree/copy_endpoint.h"

#include <absl/strings/escaping.h>

#include "base/common/hash.h"

namespace shoal::tree {
namespace {

constexpr std::size_t kChecksumLength = 6;

}  // namespace

std::string make_partial_name(std::string_view name) {
  const std::string hash = fmt::format("{:016x}", hash_bytes(name));
  const std::string checksum =
      absl::WebSafeBase64Escape(absl::HexStringToBytes(hash)).substr(0, kChecksumLength);
  std::string partial_name = fmt::format(".{}.{}", name, checksum);
  if (partial_name.size() <= kMaxNameLength) return partial_name;
  return make_partial_name(hash);
}

bool is_partial_name(std::string_view name) {
  constexpr std::size_t kAddedLength = kChecksumLength + 2;
  return name.starts_with('.') && name.size() > kAddedLength &&
         name == make_partial_name(name.substr(1, name.size() - kAddedLength));
}

std::uint32_t get_copied_permissions(const Attributes& source, std::uint32_t uid, std::uint32_t gid) {
  return source.mode & ALLPERMS & ~(uid != source.uid ? S_ISUID : 0) & ~(gid != source.gid ? S_ISGID : 0);
}

}  // namespace shoal::tree
