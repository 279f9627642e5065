// Orders the requests that wait for one record, and wakes only those whose turn has come.
// A turn only delays requests. Safety never depends on it, so it lives in the leader's memory alone.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/runtime/async.h"
#include "protocol/placement.h"

namespace shoal {

// A request that has waited this long fails with kUnavailable, so that abandoned requests do not accumulate.
// Its repetition has the same priority, and so regains its position.
constexpr Duration kMaxQueueWait = 2500ms;

// Up to `capacity` consecutive tickets of one `group` have their turn together.
struct TurnSharing {
  int group = 0;
  std::size_t capacity = 1;
};

class RecordQueues {
 public:
  class Ticket;

  explicit RecordQueues(EventLoop& loop) : loop_(loop) {}

  // A queue exists exactly while it has a ticket.
  [[nodiscard]] bool empty() const { return queues_.empty(); }
  [[nodiscard]] bool contains(const std::string& key) const { return queues_.contains(key); }

 private:
  using WaiterMap = std::multimap<Timestamp, Ticket*>;
  struct Queue {
    WaiterMap waiters;
    std::size_t holder_count = 0;
    int holder_group = 0;
  };
  using QueueMap = std::map<std::string, Queue>;

  void grant_turns(QueueMap::iterator position);

  EventLoop& loop_;
  QueueMap queues_;
};

// A position in at most one queue. It keeps its turn until it leaves the queue or is destroyed.
class RecordQueues::Ticket {
 public:
  explicit Ticket(RecordQueues& queues) : queues_(queues), granted_(queues.loop_) {}
  Ticket(const Ticket&) = delete;
  Ticket& operator=(const Ticket&) = delete;
  ~Ticket() { leave_queue(); }

  // Waiters are ordered by `priority`, least first, and then by arrival. Has no effect if the ticket is
  // already in that queue, and leaves any other.
  void join_queue(std::string key, Timestamp priority, TurnSharing sharing = {});
  void leave_queue();

  // Null outside a queue.
  [[nodiscard]] const std::string* find_key() const { return queue_ ? &(*queue_)->first : nullptr; }
  [[nodiscard]] bool is_waiting() const { return waiter_.has_value(); }
  // Returns false on timeout, and has then left the queue.
  Task<bool> wait_for_turn(Duration timeout);

 private:
  friend class RecordQueues;

  RecordQueues& queues_;
  std::optional<QueueMap::iterator> queue_;
  std::optional<WaiterMap::iterator> waiter_;
  TurnSharing sharing_;
  Notifier granted_;
};

}  // namespace shoal
