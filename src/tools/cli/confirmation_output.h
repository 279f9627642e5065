// What `shoal confirm-disks` shows of a waiting group.
#pragma once

#include "tools/admin/disk_confirmation.h"
#include "tools/cli/output.h"

namespace shoal {

Json get_waiting_group_json(const WaitingGroup& group, bool is_store);
void print_waiting_group(const WaitingGroup& group, bool is_store);

}  // namespace shoal
