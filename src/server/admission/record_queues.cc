#include "server/admission/record_queues.h"

#include <utility>

namespace shoal {

void RecordQueues::grant_turns(QueueMap::iterator position) {
  Queue& queue = position->second;
  while (!queue.waiters.empty()) {
    Ticket& ticket = *queue.waiters.begin()->second;
    if (queue.holder_count != 0 &&
        (ticket.sharing_.group != queue.holder_group || queue.holder_count >= ticket.sharing_.capacity)) {
      break;
    }
    queue.waiters.erase(queue.waiters.begin());
    queue.holder_group = ticket.sharing_.group;
    ++queue.holder_count;
    ticket.waiter_.reset();
    ticket.granted_.notify_all();
  }
  if (queue.holder_count == 0) queues_.erase(position);
}

void RecordQueues::Ticket::join_queue(std::string key, Timestamp priority, TurnSharing sharing) {
  if (queue_ && (*queue_)->first == key) return;
  leave_queue();
  sharing_ = sharing;
  const auto position = queues_.queues_.try_emplace(std::move(key)).first;
  queue_ = position;
  waiter_ = position->second.waiters.emplace(priority, this);
  queues_.grant_turns(position);
}

void RecordQueues::Ticket::leave_queue() {
  if (!queue_) return;
  const auto position = *queue_;
  if (waiter_) {
    position->second.waiters.erase(*waiter_);
  } else {
    --position->second.holder_count;
  }
  queue_.reset();
  waiter_.reset();
  queues_.grant_turns(position);
}

Task<bool> RecordQueues::Ticket::wait_for_turn(Duration timeout) {
  if (is_waiting() && timeout > 0s) co_await granted_.wait_for(timeout);
  if (!is_waiting()) co_return true;
  leave_queue();
  co_return false;
}

}  // namespace shoal
