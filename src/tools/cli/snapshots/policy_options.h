// The options --keep and --undo-window, and the text of a project's policy.
#pragma once

#include "protocol/snapshots.h"
#include "tools/cli/command_line.h"

namespace shoal {

// `policy` stays absent unless an option is given. An invalid value is a usage error.
void add_policy_options(CLI::App& command, std::optional<pb::ChangeSnapshots::Policy>& policy);

// Returns "keep hourly=24,daily=30, undo window 6h".
std::string format_policy(const pb::SnapshotCatalog& catalog);

}  // namespace shoal
