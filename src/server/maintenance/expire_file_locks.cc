// Ends the advisory locks that were not renewed, and fences their writes.
#include "server/service/operation_list.h"
#include "state/namespace/file_locks.h"

namespace shoal {
namespace {

void add_reads(const pb::SetCommand& command, ReadSet& reads) {
  for (const std::string& key : command.expire_file_locks().keys()) {
    const auto inode_id = read_big_endian<InodeId>(key, 1);
    reads.keys.push_back(key);
    reads.add_inode(inode_id);
    reads.add_block_map(inode_id);
  }
}

Status apply_command(const pb::SetCommand& command, const ApplyContext& context) {
  return expire_file_locks(context.state, command.expire_file_locks());
}

}  // namespace

constinit const MaintenanceOperation kExpireFileLocksOperation{
    .operation_case = pb::SetCommand::kExpireFileLocks,
    .add_reads = add_reads,
    .apply = apply_command,
};

}  // namespace shoal
