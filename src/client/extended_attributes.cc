#include "client/extended_attributes.h"

#include <sys/xattr.h>

#include <algorithm>

namespace shoal {

Status check_attribute_namespace(std::string_view name) {
  constexpr std::string_view kPrefix = "user.";
  if (!name.starts_with(kPrefix)) return ErrorCode::kUnsupported;
  return name == kPrefix ? Status(ErrorCode::kInvalidArgument) : Status();
}

ExtendedAttributeMode to_attribute_mode(int flags) {
  if ((flags & XATTR_CREATE) != 0) return ExtendedAttributeMode::kCreate;
  return (flags & XATTR_REPLACE) != 0 ? ExtendedAttributeMode::kReplace
                                      : ExtendedAttributeMode::kCreateOrReplace;
}

Task<Result<std::string>> fetch_attribute_value(Client& client, InodeId inode_id, std::string name) {
  SHOAL_CO_ASSIGN(auto attributes, co_await client.get_extended_attributes(inode_id));
  const auto attribute = std::ranges::find(attributes, name, &std::pair<std::string, std::string>::first);
  if (attribute == attributes.end()) co_return ErrorCode::kNoAttribute;
  co_return std::move(attribute->second);
}

Task<Result<std::string>> fetch_attribute_names(Client& client, InodeId inode_id) {
  SHOAL_CO_ASSIGN(const auto attributes, co_await client.get_extended_attributes(inode_id));
  std::string names;
  for (const auto& [name, value] : attributes) {
    if (check_attribute_namespace(name)) names.append(name).push_back('\0');
  }
  co_return names;
}

}  // namespace shoal
