// The extended attribute by which a process identifies the volume of a mounted file.
#pragma once

namespace shoal {

// Read-only and not listed. Its value is the volume id in decimal.
constexpr const char* kVolumeIdAttributeName = "system.shoal.volume_id";

}  // namespace shoal
