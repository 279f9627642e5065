// Says what the revival of a set keeps and what it loses.
#pragma once

#include "proto/config.pb.h"
#include "tools/cli/output.h"

namespace shoal {

Json describe_revival(const pb::Revival& revival);
void print_revival(const pb::Revival& revival);

}  // namespace shoal
