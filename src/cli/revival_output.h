// Says what the revival of a set keeps and what it loses.
#pragma once

#include "cli/output.h"
#include "proto/config.pb.h"

namespace shoal {

Json describe_revival(const pb::Revival& revival);
void print_revival(const pb::Revival& revival);

}  // namespace shoal
