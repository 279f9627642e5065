// A remount changes only the kernel's flags. It must fail if it has another option that is not in effect,
// which only the mount's process knows. That process answers through extended attributes, so no option is
// listed here.
#pragma once

#include "mount/mount_options.h"

namespace shoal {

// True for the name of the attribute that exists if `options` already have the option that ends the name.
bool is_active_option_attribute(std::string_view name, const MountOptions& options);

// Fails unless `option_list`, which has none of the kernel's flags, would change nothing in the running
// mount.
Status check_remount_options(const std::filesystem::path& mount_point, const std::string& option_list);

}  // namespace shoal
