// Checks a record against the promises of docs/guarantees.md. It knows nothing about the implementation.
#pragma once

#include <string>
#include <vector>

#include "promises/record.h"

namespace shoal::promises {

struct Violation {
  std::string rule;  // One of the names in README.md.
  std::string explanation;
  std::vector<const Call*> evidence;  // Points into the checked calls. The offending call is first.
};

std::vector<Violation> check_calls(const std::vector<Call>& calls);

}  // namespace shoal::promises
