// The size and the state of a server's admission budget. docs/metrics.md describes the values.
#pragma once

#include <cstdint>

#include "base/common/units.h"

namespace shoal {

// More would only move the queue from the clients into the server (journal/admission.md).
constexpr std::uint64_t kMaxAdmissionBudget = 64 * kMiB;

struct AdmissionStatistics {
  std::uint64_t budget_bytes = 0;
  std::uint64_t admitted_bytes = 0;
  std::uint64_t window_bytes = 0;
  std::uint64_t waiting_count = 0;
  std::uint64_t waiting_bytes = 0;
  std::uint64_t admission_count = 0;
  std::uint64_t delayed_count = 0;
  std::uint64_t stalled_connection_count = 0;
};

}  // namespace shoal
