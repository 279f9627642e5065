// One period in which a session has advisory locks on a file. A change of the file that begins in it takes
// effect only if the locks have not expired, whichever locks the session takes later.
#pragma once

#include <functional>
#include <memory>

#include "base/runtime/async.h"
#include "routing/router.h"

namespace shoal {

class Session;

struct LockGrant {
  enum class State : std::uint8_t { kHeld, kReleasing, kReleased, kExpired };

  LockGrant(EventLoop& loop, std::uint64_t grant_id) : id(grant_id), state_changed(loop) {}
  void set_state(State new_state) {
    state = new_state;
    state_changed.notify_all();
  }

  std::uint64_t id;
  State state = State::kHeld;
  Notifier state_changed;
  // Answers a Recall with `polls_locks`. It is valid while Session::lock_grants has this grant.
  std::function<void(const pb::Recall&)> handle_poll;
};

// Returns null if the session has no locks on the file.
std::shared_ptr<LockGrant> find_lock_grant(const Session& session, InodeId inode_id);

// As Session::call_mutation, for a step of a change that began under `grant`, which may be null.
Task<SetReply> call_under_grant(Session& session, std::shared_ptr<LockGrant> grant, Slot slot,
                                pb::SetRequest request, std::vector<Bytes> payloads = {});

}  // namespace shoal
