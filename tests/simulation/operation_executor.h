// Performs recorded operations through the production client.
#pragma once

#include "client/client.h"
#include "simulation/history.h"
#include "simulator/scheduler.h"

namespace shoal::simulation {

// Returns the whole listing. Fails the scenario if a name is listed twice.
Task<Result<std::map<std::string, InodeId>>> list_directory(Client& client, InodeId directory_id);

Task<Status> write_and_sync(Client& client, InodeId inode_id, std::uint64_t offset, std::string content);

// Records the call and the return of `operation` in `history`, and returns the record.
Task<const Operation*> execute_operation(Client& client, Operation operation, History& history,
                                         const simulator::Scheduler& scheduler);

}  // namespace shoal::simulation
