// Compares SEEK_DATA with what a read has returned.
#pragma once

#include "client/client.h"
#include "simulation/history.h"

namespace shoal::simulation {

// Fails the scenario if a non-zero byte of `read` is still there, but is reported as part of a hole.
Task<> expect_no_skipped_data(Client& client, const Operation& read);

}  // namespace shoal::simulation
