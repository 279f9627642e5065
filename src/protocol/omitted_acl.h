#pragma once

#include <string_view>

namespace shoal {

// Replaces a large access ACL in the reply to a batch of watch renewals. No valid ACL has this length.
constexpr std::string_view kOmittedAcl = "-";

}  // namespace shoal
