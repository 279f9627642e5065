#include "simulation/lock_workload.h"

#include <algorithm>
#include <map>

#include "client/locks/file_locks.h"

namespace shoal::simulation {
namespace {

constexpr std::uint64_t kValueLength = 8;

bool are_conflicting(const LockAttempt& left, const LockAttempt& right) {
  return &left != &right && left.offset == right.offset && (left.is_exclusive || right.is_exclusive);
}

bool are_held_together(const LockAttempt& left, const LockAttempt& right) {
  return left.is_confirmed() && right.is_confirmed() && left.grant_order < right.unlock_order &&
         right.grant_order < left.unlock_order;
}

// An exclusive lock that expires delays every lock on the file until the chunks are fenced.
bool explains_refusal(const LockAttempt& holder, const LockAttempt& refused) {
  return !holder.is_refused && holder.call_order < refused.end_order &&
         refused.call_order < holder.end_order &&
         (are_conflicting(holder, refused) || (holder.is_exclusive && !holder.is_confirmed()));
}

Status check_values(const std::deque<LockAttempt>& attempts) {
  std::map<std::uint64_t, const LockAttempt*> holders;
  for (const LockAttempt& attempt : attempts) {
    if (attempt.read_value) holders[attempt.grant_order] = &attempt;
  }
  std::map<std::uint64_t, std::vector<std::string>> values_by_offset;
  for (const auto& [grant_order, holder] : holders) {
    auto& values =
        values_by_offset.try_emplace(holder->offset, 1, std::string(kValueLength, '\0')).first->second;
    if (holder->is_confirmed() || holder->is_synced) {
      if (std::ranges::count(values, holder->read_value) == 0) {
        return make_error(ErrorCode::kIo, "expected one of {:?}: {}",
                          fmt::format("{}", fmt::join(values, " ")), holder->describe());
      }
      values = {*holder->read_value};
    }
    if (holder->is_synced) values.clear();
    if (holder->written_value) values.push_back(*holder->written_value);
  }
  return {};
}

}  // namespace

std::string LockAttempt::describe() const {
  return fmt::format("offset={} is_exclusive={} call_order={} grant_order={} unlock_order={} read_value={:?}",
                     offset, is_exclusive, call_order, grant_order, unlock_order, read_value.value_or(""));
}

Status check_lock_attempts(const std::deque<LockAttempt>& attempts) {
  for (const LockAttempt& attempt : attempts) {
    const auto conflict = std::ranges::find_if(attempts, [&](const LockAttempt& other) {
      return are_conflicting(attempt, other) && are_held_together(attempt, other);
    });
    if (conflict != attempts.end()) {
      return make_error(ErrorCode::kIo, "conflicting locks were held at once:\n  {}\n  {}",
                        attempt.describe(), conflict->describe());
    }
    if (attempt.is_refused && std::ranges::none_of(attempts, [&](const LockAttempt& other) {
          return explains_refusal(other, attempt);
        })) {
      return make_error(ErrorCode::kIo, "a lock was refused without a conflict: {}", attempt.describe());
    }
  }
  return check_values(attempts);
}

Task<Status> LockWorkload::run_random_attempt(Client& client) {
  LockAttempt& attempt = attempts_.emplace_back(LockAttempt{.offset = random_.generate_below(2) * kChunkSize,
                                                            .is_exclusive = random_.generate_bool(0.7),
                                                            .call_order = ++last_order_});
  pb::FileLock lock;
  lock.set_begin(attempt.offset);
  lock.set_end(attempt.offset + kValueLength);
  lock.set_is_exclusive(attempt.is_exclusive);
  const std::unique_ptr<FileLocks> locks = client.open_locks(inode_id_);
  const Status lock_status = co_await locks->try_lock(lock);
  if (lock_status.code() == ErrorCode::kWouldBlock) {
    attempt.is_refused = true;
    attempt.end_order = ++last_order_;
    co_return {};
  }
  SHOAL_CO_TRY(lock_status);
  attempt.grant_order = ++last_order_;
  const Status status = co_await use_range(client, attempt);
  const std::uint64_t unlock_order = ++last_order_;
  SHOAL_CO_TRY(co_await locks->unlock(lock));
  attempt.unlock_order = unlock_order;
  attempt.end_order = ++last_order_;
  co_return status;
}

Task<Status> LockWorkload::use_range(Client& client, LockAttempt& attempt) {
  const std::unique_ptr<OpenFile> file = client.open_file(inode_id_);
  SHOAL_CO_ASSIGN(const Bytes content, co_await file->read(attempt.offset, kValueLength));
  attempt.read_value.emplace(content.view()).resize(kValueLength);
  co_await sleep_for(client.get_router().get_loop(),
                     random_.generate_duration(0ms, random_.choose_value({1ms, 200ms})));
  if (!attempt.is_exclusive) co_return {};
  const std::string value = fmt::format("{:0{}}", attempt.grant_order, kValueLength);
  attempt.written_value = value;
  for (std::uint64_t count = random_.choose_value({1, 3}); count > 0; --count)
    SHOAL_CO_TRY(co_await file->write(attempt.offset, Bytes(value)));
  attempt.is_synced = true;
  co_return {};
}

}  // namespace shoal::simulation
