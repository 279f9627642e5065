// Opens a client's connections before it needs them, so that neither a new leader nor a new replica set faces
// a handshake from every client at once.
#pragma once

#include <map>

#include "base/runtime/task_scope.h"
#include "protocol/volume_layout.h"
#include "rpc/transport.h"

namespace shoal {

// Clients connect to a new set at a random time within this long of learning of it, and its first move waits
// as long. The clients of a volume grow with its `set_count`. With 90 for each set, a new server gets at most
// about 400 handshakes a second. Those of a small volume need no wait.
Duration get_connection_window(std::size_t set_count);

class StandbyConnections {
 public:
  StandbyConnections(Transport& transport, const VolumeLayout& layout)
      : transport_(transport), layout_(layout) {}

  // Keeps idle connections to all members of a set that is in continued use.
  void record_use(SetId set_id);
  // Call it before `delta` is merged into the layout.
  void connect_to_new_sets(const pb::LayoutDelta& delta);

 private:
  Task<> connect_after_delay(SetId set_id, Duration delay);
  void connect_to_members(SetId set_id);

  Transport& transport_;
  EventLoop& loop_ = transport_.get_loop();
  const VolumeLayout& layout_;
  std::map<SetId, MonotonicTime> next_connect_times_;
  TaskScope tasks_;
};

}  // namespace shoal
