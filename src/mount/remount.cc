#include "mount/remount.h"

#include <absl/strings/str_split.h>
#include <sys/xattr.h>

#include <algorithm>
#include <cerrno>

namespace shoal {
namespace {

constexpr std::string_view kAttributePrefix = "system.shoal.option.";

// `option_list` must be valid.
MountOptions parse_option_list(const std::string& option_list) {
  MountOptions options;
  SHOAL_CHECK(apply_option_list(option_list, options));
  return options;
}

// True if the two options give one setting different values, so that only the later one counts.
bool is_conflicting_pair(const std::string& first, const std::string& second) {
  const MountOptions first_result = parse_option_list(first);
  const MountOptions second_result = parse_option_list(second);
  return first_result != second_result && parse_option_list(first + ',' + second) == second_result &&
         parse_option_list(second + ',' + first) == first_result;
}

}  // namespace

bool is_active_option_attribute(std::string_view name, const MountOptions& options) {
  if (!name.starts_with(kAttributePrefix)) return false;
  MountOptions changed_options = options;
  changed_options.kernel_options.clear();
  if (!apply_option_list(name.substr(kAttributePrefix.size()), changed_options)) return false;
  const auto is_active = [&](const std::string& flag) {
    return std::ranges::count(options.kernel_options, flag) != 0;
  };
  if (!std::ranges::all_of(changed_options.kernel_options, is_active)) return false;
  changed_options.kernel_options = options.kernel_options;
  return changed_options == options;
}

Status check_remount_options(const std::filesystem::path& mount_point, const std::string& option_list) {
  MountOptions parsed_options;
  SHOAL_TRY(apply_option_list(option_list, parsed_options));
  const std::vector<std::string> options = absl::StrSplit(option_list, ',', absl::SkipEmpty());
  for (auto option = options.begin(); option != options.end(); ++option) {
    if (std::any_of(option + 1, options.end(), std::bind_front(is_conflicting_pair, *option))) continue;
    const std::string name = fmt::format("{}{}", kAttributePrefix, *option);
    if (::getxattr(mount_point.c_str(), name.c_str(), nullptr, 0) >= 0) continue;
    const int error_number = errno;
    if (error_number != ENODATA && error_number != EOPNOTSUPP)
      return make_system_error(error_number,
                               fmt::format("compare option \"{}\" with the running mount", *option));
    return make_error(
        ErrorCode::kInvalidArgument,
        "mount option \"{}\" is not in effect, and a remount cannot apply it; unmount, and mount again",
        *option);
  }
  return {};
}

}  // namespace shoal
