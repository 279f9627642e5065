// Removes one page of the narrow entries of a directory that has become wide.
#include "server/service/operation_list.h"
#include "state/namespace/wide_directories.h"

namespace shoal {
namespace {

void add_reads(const pb::SetCommand& command, ReadSet& reads) {
  reads.add_prefix(make_key(Table::kNarrowEntry, command.remove_narrow_entries()));
}

Status apply_command(const pb::SetCommand& command, const ApplyContext& context) {
  return remove_narrow_entries(context.state, command.remove_narrow_entries());
}

}  // namespace

constinit const MaintenanceOperation kRemoveNarrowEntriesOperation{
    .operation_case = pb::SetCommand::kRemoveNarrowEntries,
    .add_reads = add_reads,
    .apply = apply_command,
};

}  // namespace shoal
