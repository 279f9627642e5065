// Clients lock ranges of one file, and replace the value in a range while they hold it exclusively. One range
// lies in the first chunk and one in the second. The reference is a lock table and one register for each
// range.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "client/client.h"
#include "simulator/random.h"

namespace shoal::simulation {

// One attempt to lock a range, use it and unlock it. Orders count the events of all attempts.
struct LockAttempt {
  [[nodiscard]] bool is_confirmed() const { return unlock_order != UINT64_MAX; }
  [[nodiscard]] std::string describe() const;

  std::uint64_t offset = 0;
  bool is_exclusive = false;
  bool is_refused = false;
  std::uint64_t call_order = 0;
  std::uint64_t grant_order = UINT64_MAX;
  // The call of an unlock that succeeded, which shows that the lock was held until then.
  std::uint64_t unlock_order = UINT64_MAX;
  std::uint64_t end_order = UINT64_MAX;  // The return of that unlock, or of the refusal.
  std::optional<std::string> read_value;
  std::optional<std::string> written_value;
  bool is_synced = false;
};

// Fails if conflicting locks were held at once, a lock was refused without a conflict, or a holder read
// anything but the last synced value or that of a later holder whose write failed.
Status check_lock_attempts(const std::deque<LockAttempt>& attempts);

class LockWorkload {
 public:
  LockWorkload(simulator::Random& random, InodeId inode_id) : random_(random), inode_id_(inode_id) {}

  // Returns the first error other than a refusal.
  Task<Status> run_random_attempt(Client& client);
  [[nodiscard]] Status check_attempts() const { return check_lock_attempts(attempts_); }

 private:
  Task<Status> use_range(Client& client, LockAttempt& attempt);

  simulator::Random& random_;
  InodeId inode_id_;
  std::deque<LockAttempt> attempts_;
  std::uint64_t last_order_ = 0;
};

}  // namespace shoal::simulation
