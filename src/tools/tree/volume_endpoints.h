// A volume as the source or the destination of a copy, with the permissions of the location's caller.
#pragma once

#include "tools/tree/tree_copy.h"
#include "tools/tree/volume_location.h"

namespace shoal::tree {

// Checks the permission to read the inode's content, and turns its stored ACL and attributes into a copy's.
Status authorize_copy(const Caller& caller, Metadata& metadata);

Task<Result<CopySource>> open_volume_source(VolumeLocation location);
Task<Result<SourceFile>> open_volume_file(Client& client, const Caller& caller, const Attributes& attributes);
// `source_id` is the root of a source in the same volume, which the destination refuses to enter.
// `progress` gets the bytes of streamed files and the omitted attributes.
CopyDestination open_volume_destination(const VolumeLocation& location, std::optional<InodeId> source_id,
                                        Progress& progress);

}  // namespace shoal::tree
