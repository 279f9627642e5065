#include "simulation/lock_workload.h"

#include <gtest/gtest.h>

namespace shoal::simulation {
namespace {

const std::string kInitialValue(8, '\0');

// Returns an exclusive lock that is held from order `begin` + 1 to `end`.
LockAttempt make_holder(std::uint64_t begin, std::uint64_t end, std::string read_value = kInitialValue) {
  return {.is_exclusive = true,
          .call_order = begin,
          .grant_order = begin + 1,
          .unlock_order = end,
          .end_order = end,
          .read_value = std::move(read_value)};
}

TEST(LockAttempts, RejectsOverlappingExclusiveLocks) {
  EXPECT_TRUE(check_lock_attempts({make_holder(0, 10), make_holder(10, 20)}));
  EXPECT_FALSE(check_lock_attempts({make_holder(0, 15), make_holder(10, 20)}));
}

TEST(LockAttempts, RejectsRefusalWithoutAHolder) {
  const LockAttempt refused{.is_refused = true, .call_order = 12, .end_order = 13};
  EXPECT_TRUE(check_lock_attempts({make_holder(0, 15), refused}));
  EXPECT_FALSE(check_lock_attempts({make_holder(0, 10), refused}));
}

TEST(LockAttempts, WriteOfAnExpiredHolderPrecedesTheNextLockOrIsLost) {
  LockAttempt expired = make_holder(0, UINT64_MAX);
  expired.written_value = "late";
  EXPECT_TRUE(check_lock_attempts({expired, make_holder(10, 20, "late"), make_holder(30, 40, "late")}));
  EXPECT_FALSE(check_lock_attempts({expired, make_holder(10, 20), make_holder(30, 40, "late")}));
}

}  // namespace
}  // namespace shoal::simulation
