#include "mount/watchdog/writeback_acknowledger.h"

#include <linux/fuse.h>
#include <unistd.h>

namespace shoal {
namespace {

// A READ can block a removal for as long as the mount is stopped, and each search forwards a marker.
constexpr Duration kIdleSearchPeriod = 1s;

}  // namespace

void WritebackAcknowledger::acknowledge_request(const PageRequest& request) {
  const struct {
    fuse_out_header header;
    fuse_notify_retrieve_out body;
  } retrieval{{sizeof(retrieval), FUSE_NOTIFY_RETRIEVE, 0},
              {kFirstPageCopyId + request.request_id, request.node_id, request.offset, request.length, 0}};
  std::ignore = ::write(mount_device_, &retrieval, sizeof(retrieval));
  const struct {
    fuse_out_header header;
    fuse_write_out body;
  } reply{{sizeof(reply), 0, request.request_id}, {request.length, 0}};
  // It fails if the mount has just answered.
  std::ignore = ::write(mount_device_, &reply, sizeof(reply));
}

void WritebackAcknowledger::acknowledge_writeback(MonotonicTime now) {
  const auto entries = std::exchange(entries_, {});
  const bool is_idle = now - acknowledgement_time_ >= kIdleSearchPeriod;
  if (entries.empty() || (is_idle && now - search_time_ < kIdleSearchPeriod)) return;
  search_time_ = now;
  std::set<std::uint64_t> previous_ids = std::exchange(acknowledged_ids_, {});
  for (const PageRequest& request : list_page_requests(requests_, mount_device_)) {
    if (acknowledged_ids_.insert(previous_ids.extract(request.request_id)).inserted) continue;
    const auto entry = entries.find(request.node_id);
    if (!request.is_writeback || entry == entries.end()) continue;
    ++entry->second->acknowledgement_count;
    // Otherwise the file has been closed, and the count may belong to another.
    if (entry->second->node_id != request.node_id) continue;
    acknowledge_request(request);
    acknowledged_ids_.insert(request.request_id);
    acknowledgement_time_ = now;
  }
  std::ignore = kernel_.queue_marker(entries.begin()->first, kFirstMarkerId - 1);
}

}  // namespace shoal
