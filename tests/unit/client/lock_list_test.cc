#include "client/locks/lock_list.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

namespace shoal {
namespace {

constexpr std::size_t kOwnerCount = 3;
constexpr std::size_t kFileSize = 24;

enum class ByteState : std::uint8_t { kUnlocked, kShared, kExclusive };
using Model = std::array<std::array<ByteState, kFileSize>, kOwnerCount>;

ByteState get_state(const pb::FileLock& lock) {
  return lock.is_exclusive() ? ByteState::kExclusive : ByteState::kShared;
}

void assign_range(Model& model, const pb::FileLock& range, ByteState state) {
  for (std::uint64_t offset = range.begin(); offset < range.end(); ++offset) {
    model.at(range.owner_id()).at(offset) = state;
  }
}

bool has_conflict(const Model& model, const pb::FileLock& lock) {
  for (std::size_t owner_id = 0; owner_id < kOwnerCount; ++owner_id) {
    for (std::uint64_t offset = lock.begin(); offset < lock.end() && owner_id != lock.owner_id(); ++offset) {
      const ByteState state = model.at(owner_id).at(offset);
      if (state == ByteState::kExclusive || (state == ByteState::kShared && lock.is_exclusive())) return true;
    }
  }
  return false;
}

int count_runs(const Model& model) {
  int run_count = 0;
  for (const auto& bytes : model) {
    ByteState previous = ByteState::kUnlocked;
    for (const ByteState state : bytes) {
      if (std::exchange(previous, state) != state && state != ByteState::kUnlocked) ++run_count;
    }
  }
  return run_count;
}

TEST(LockList, MatchesAModelOfEachByteWithTheFewestRanges) {
  std::mt19937 generator(1);
  FileLockList locks;
  Model model{};
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    pb::FileLock lock;
    lock.set_owner_id(generator() % kOwnerCount);
    lock.set_is_exclusive(generator() % 2 == 0);
    lock.set_begin(generator() % kFileSize);
    lock.set_end(lock.begin() + 1 + generator() % (kFileSize - lock.begin()));
    ASSERT_EQ(find_conflicting_lock(locks, lock) != nullptr, has_conflict(model, lock));
    const bool is_unlock = has_conflict(model, lock) || generator() % 3 == 0;
    locks = is_unlock ? remove_lock_range(locks, lock) : add_lock(locks, lock);
    assign_range(model, lock, is_unlock ? ByteState::kUnlocked : get_state(lock));

    Model actual{};
    for (const pb::FileLock& held : locks) assign_range(actual, held, get_state(held));
    ASSERT_EQ(actual, model);
    ASSERT_EQ(locks.size(), count_runs(model));
  }
}

}  // namespace
}  // namespace shoal
