// A volume as the source or the destination of a copy, with the permissions of the location's caller.
#pragma once

#include "tree/tree_copy.h"
#include "tree/volume_location.h"

namespace shoal::tree {

Task<Result<CopySource>> open_volume_source(VolumeLocation location);
// `progress` gets the bytes of streamed files and the omitted attributes.
CopyDestination open_volume_destination(const VolumeLocation& location, Progress& progress);

}  // namespace shoal::tree
