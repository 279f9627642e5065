#include "fuse/mount_options.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>

#include "settings/quantity.h"

namespace shoal {
namespace {

constexpr auto kKernelOptions = std::to_array<std::string_view>(
    {"default_permissions", "suid", "nosuid", "dev", "nodev", "exec", "noexec", "sync", "async", "dirsync"});
// Options for mount(8) and systemd, and the access time options: reading never changes the access time.
constexpr auto kIgnoredOptions = std::to_array<std::string_view>(
    {"", "defaults", "auto", "noauto", "user", "nouser", "users", "owner", "group", "_netdev", "nofail",
     "comment", "atime", "noatime", "relatime", "norelatime", "nodiratime", "strictatime", "lazytime"});

bool contains(const auto& names, std::string_view name) {
  return std::ranges::find(names, name) != names.end();
}

Status apply_option(std::string_view option, MountOptions& options) {
  const std::string_view name = option.substr(0, option.find('='));
  const std::string_view value = option.substr(std::min(name.size() + 1, option.size()));
  if (option == "ro" || option == "rw") {
    options.is_read_only = option == "ro";
  } else if (option == "allow_other") {
    options.allows_other_users = true;
  } else if (option == "page_cache") {
    options.uses_page_cache = true;
  } else if (name == "config") {
    options.config_path = value;
  } else if (name == "log_file") {
    options.log_path = value;
  } else if (name == "spin_duration") {
    SHOAL_ASSIGN(options.spin_duration, parse_duration(value));
  } else if (name == "metrics_address") {
    options.metrics_address = value;
  } else if (name == "connect_timeout") {
    SHOAL_ASSIGN(options.connect_timeout, parse_duration(value));
  } else if (contains(kKernelOptions, option)) {
    options.kernel_options.emplace_back(option);
  } else if (!contains(kIgnoredOptions, name) && !boost::istarts_with(name, "x-")) {
    return make_error(ErrorCode::kInvalidArgument, "unknown mount option \"{}\"", option);
  }
  return {};
}

}  // namespace

Status apply_option_list(std::string_view option_list, MountOptions& options) {
  std::vector<std::string> items;
  boost::split(items, option_list, boost::is_any_of(","));
  for (const std::string& item : items) SHOAL_TRY(apply_option(item, options));
  return {};
}

Result<std::vector<std::string>> make_fuse_options(const MountOptions& options) {
  // The kernel opens a device without asking the mount, so only it can check the permissions.
  if (contains(options.kernel_options, "dev") && !contains(options.kernel_options, "default_permissions")) {
    return make_error(ErrorCode::kInvalidArgument, "mount option dev requires default_permissions");
  }
  std::string source = boost::replace_all_copy(options.config_path.string(), "\\", "\\\\");
  boost::replace_all(source, ",", "\\,");
  std::vector<std::string> fuse_options = options.kernel_options;
  fuse_options.insert(fuse_options.end(),
                      {"subtype=shoal", "fsname=" + source, options.is_read_only ? "ro" : "rw"});
  if (options.allows_other_users) fuse_options.emplace_back("allow_other");
  return fuse_options;
}

}  // namespace shoal
