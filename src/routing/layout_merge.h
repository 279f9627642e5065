// Adopts a layout delta that another process sent.
#pragma once

#include "protocol/volume_layout.h"
#include "rpc/transport.h"

namespace shoal {

// Also prepares the addresses of new and changed sets, so that their first use needs no name service.
inline void merge_received_layout(Transport& transport, VolumeLayout& layout, const pb::LayoutDelta& delta) {
  if (layout.is_other_volume(delta.volume_id())) return;
  for (const pb::ReplicaSet& replica_set : delta.replica_sets()) {
    const pb::ReplicaSet* known_set = layout.find_set(replica_set.id());
    if (known_set != nullptr && known_set->version() >= replica_set.version()) continue;
    for (const pb::ServerEndpoint& server : replica_set.servers())
      transport.prepare_address(server.address());
  }
  layout.merge(delta);
  for (const pb::ReplicaSet& replica_set : delta.replica_sets()) {
    if (layout.is_removed(replica_set.id()))
      layout.record_removal_time(replica_set.id(), transport.get_loop().now());
  }
}

}  // namespace shoal
