// Serves checkpoints to rebuilding peers: one session for each, which expires when it is not used.
#pragma once

#include <map>

#include "raft/messenger.h"

namespace shoal::raft {

class CheckpointServer {
 public:
  explicit CheckpointServer(Node& node) : node_(node) {}

  void handle_request(const wire::CheckpointRequest& request, ReplyPath path);

 private:
  struct Session {
    explicit Session(EventLoop& loop) : expiry_timer(loop) {}

    std::uint64_t id = 0;
    std::shared_ptr<Checkpoint> checkpoint;
    LogIndex index = 0;
    Timer expiry_timer;
  };

  Result<std::shared_ptr<Checkpoint>> find_checkpoint(MemberId member_id,
                                                      const wire::CheckpointRequest& request);
  void expire_after(MemberId member_id, Duration timeout);
  Task<> send_batch(std::shared_ptr<Checkpoint> checkpoint, std::string cursor, ReplyPath path);

  Node& node_;
  std::map<MemberId, Session> sessions_;
  TaskScope reads_;
};

}  // namespace shoal::raft
