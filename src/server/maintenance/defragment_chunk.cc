// Replaces a chunk's extents with the payload, unless they have changed.
#include "server/service/operation_list.h"
#include "state/namespace/file_data.h"

namespace shoal {
namespace {

void add_reads(const pb::SetCommand& command, ReadSet& reads) {
  const pb::DefragmentChunk& chunk = command.defragment_chunk();
  reads.keys.push_back(make_extent_list_key({chunk.inode_id(), chunk.chunk_index()}));
}

Status apply_command(const pb::SetCommand& command, const ApplyContext& context) {
  return defragment_chunk(context.state, command.defragment_chunk(), context.payload_size);
}

}  // namespace

constinit const MaintenanceOperation kDefragmentChunkOperation{
    .operation_case = pb::SetCommand::kDefragmentChunk,
    .add_reads = add_reads,
    .apply = apply_command,
};

}  // namespace shoal
