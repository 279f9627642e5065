// The file system service of one replica: its state machine, request handling and leader's background work.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "base/common/duration_histogram.h"
#include "protocol/volume_layout.h"
#include "raft/replicated_log.h"
#include "rpc/transport.h"
#include "server/projects/project_statistics.h"
#include "storage/store.h"

namespace shoal {

struct SetStatistics {
  std::uint64_t outgoing_move_epoch = 0;  // 0 without an outgoing move.
  std::uint64_t revival_count = 0;
  std::map<std::string, std::uint64_t> request_counts;  // By operation name.
  OperationLatencies request_latencies;
  std::uint64_t stale_layout_count = 0;
  std::uint64_t exported_bytes = 0;
  std::uint64_t abandoned_tail_count = 0;
  std::vector<SetId> relayed_set_ids;  // See LeaderLocator::list_relayed_sets.
  bool is_overloaded = false;          // See OverloadDetector.
};

// Serves Service::kSet for as long as it exists.
class SetService : public StateMachine {
 public:
  // The arguments outlive the service. It first uses `store` and `log` in load_state. `layout` is the
  // server's view, into which the service merges what it learns from other sets.
  static std::unique_ptr<SetService> create(SetId set_id, Transport& transport, VolumeLayout& layout,
                                            Store& store, ReplicatedLog& log);

  [[nodiscard]] virtual SetStatistics get_statistics() const = 0;
  // Empty unless the replica leads.
  virtual ProjectStatistics collect_project_statistics() = 0;
};

}  // namespace shoal
