// What `shoal status` says about versions, sync latency, the scrub and repaired corruption.
#pragma once

#include "proto/config.pb.h"
#include "tools/cli/output.h"

namespace shoal {

// Returns an object with "version", "sync", "scrub" and "corruption". They are null without a report.
Json get_diagnostics_json(const pb::ReplicaDiagnostics& diagnostics);
// Returns an object with "versions" and "corruption", over storage and configuration servers.
Json get_diagnostics_json(const pb::ClusterStatus& status);

// Returns at most five rows of a label and a sentence, whatever the size of the cluster.
std::vector<TableRow> describe_diagnostics(const pb::ClusterStatus& status);

// The columns of `shoal status --servers`.
TableRow get_diagnostics_headers();
TableRow get_diagnostics_cells(const pb::ServerStatus& server);

}  // namespace shoal
