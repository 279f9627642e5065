// Turns arbitrary bytes into a client's requests and a leader's background work on one TestSet.
#pragma once

#include <cstddef>
#include <string_view>

namespace shoal {

// Aborts if the set does, or if a blob is missing or unreferenced at the end. Returns the number of
// mutations that succeeded.
std::size_t run_request_sequence(std::string_view input);

}  // namespace shoal
