#include "server/data/append_turns.h"

#include "state/namespace/keys.h"

namespace shoal {
namespace {

constexpr Duration kIdleTimeout = 2s;
constexpr TurnSharing kSharedTurn{.group = 0, .capacity = SIZE_MAX};
constexpr TurnSharing kExclusiveTurn{.group = 1, .capacity = 1};

}  // namespace

Task<AppendTurns::Guard> AppendTurns::wait_for_turn(InodeId inode_id, std::uint64_t turn_id) {
  const Key key(inode_id, turn_id);
  const bool keeps_turn = turn_id != 0;
  const std::shared_ptr<Turn> turn =
      turns_.contains(key) ? turns_.at(key) : std::make_shared<Turn>(loop_, queues_);
  Guard guard = turn;
  if (keeps_turn) {
    turns_[key] = turn;
    turn->expiry_timer.cancel();
    guard = Guard(this, [this, key, turn](void* /*pointer*/) {
      turn->expiry_timer.start(kIdleTimeout, [this, key] { turns_.erase(Key(key)); });
    });
  }
  turn->ticket.join_queue(make_inode_key(key.first), /*priority=*/0,
                          keeps_turn ? kExclusiveTurn : kSharedTurn);
  co_await turn->ticket.wait_for_turn(kMaxQueueWait);
  // The timeout of a duplicate request also removes the ticket from its queue.
  co_return turn->ticket.find_key() != nullptr ? guard : nullptr;
}

}  // namespace shoal
