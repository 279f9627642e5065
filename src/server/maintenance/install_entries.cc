// Stores one page of this set's share of a widening directory.
#include "server/service/operation_list.h"
#include "state/namespace/wide_directories.h"

namespace shoal {
namespace {

void add_reads(const pb::SetCommand& command, ReadSet& reads) {
  const InodeId directory_id = command.install_entries().attachment().directory_id();
  reads.keys = {make_key(Table::kAttachment, directory_id), make_detach_time_key(directory_id)};
  reads.add_prefix(make_key(Table::kWideEntry, directory_id));
  if (command.install_entries().is_restoration()) reads.add_prefix(make_key(Table::kIdentity));
}

Status apply_command(const pb::SetCommand& command, const ApplyContext& context) {
  return install_entries(context.state, command.install_entries(), SlotSet(command.request().slots()));
}

}  // namespace

constinit const MaintenanceOperation kInstallEntriesOperation{
    .operation_case = pb::SetCommand::kInstallEntries,
    .add_reads = add_reads,
    .apply = apply_command,
};

}  // namespace shoal
