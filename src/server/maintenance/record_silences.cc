// Logs for how long holders of locks and write leases have not renewed them.
#include "server/service/operation_list.h"
#include "state/namespace/silences.h"

namespace shoal {
namespace {

void add_reads(const pb::SetCommand& command, ReadSet& reads) {
  for (const pb::Silence& silence : command.record_silences().silences()) {
    if (get_table(silence.key()) == Table::kFileLocks) reads.keys.push_back(silence.key());
  }
}

Status apply_command(const pb::SetCommand& command, const ApplyContext& context) {
  return record_silences(context.state, command.record_silences());
}

}  // namespace

constinit const MaintenanceOperation kRecordSilencesOperation{
    .operation_case = pb::SetCommand::kRecordSilences,
    .add_reads = add_reads,
    .apply = apply_command,
};

}  // namespace shoal
