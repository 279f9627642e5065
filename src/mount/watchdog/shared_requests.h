// Lets the watchdog find the READs that keep pages locked (journal/kernel-limits.md).
//
// Both processes share one open FUSE device, so the mount can answer a request that the watchdog has read.
// The mount lists the READs that it has read. The watchdog finds the others by emptying the kernel's queue,
// and forwards its requests to the mount. Order: a request that the mount reads during a drain can overtake
// forwarded ones, unless it answers one of the mount's retrievals.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <array>
#include <atomic>
#include <span>
#include <string>
#include <vector>

#include "base/common/units.h"

namespace shoal {

// The ids of the mount's retrievals are smaller.
constexpr std::uint64_t kFirstMarkerId = std::uint64_t{1} << 62;
constexpr std::size_t kRequestBufferSize = 2 * kMiB;

// A READ into the page cache.
struct PageRead {
  std::uint64_t node_id;
  std::uint64_t offset;
  std::uint64_t length;
};

// In memory that both processes share. It is zero at first.
struct SharedRequests {
  static constexpr std::size_t kRingSize = 256 * kMiB;

  struct Slot {
    std::atomic<std::uint64_t> request_id;  // 0 if the slot is unused.
    PageRead read;                          // Empty for a WRITE of modified pages.
  };

  std::atomic<std::size_t> slot_count;
  std::array<Slot, std::size_t{1} << 20> slots;
  std::atomic<MonotonicTime> drain_deadline;  // The mount does not read the device before it.
  std::atomic<std::uint64_t> forwarded_size;
  std::atomic<std::uint64_t> consumed_size;
  // A request begins at its offset modulo kRingSize, and is contiguous.
  std::array<char, kRingSize + kRequestBufferSize> ring;
};

// For the watchdog. The caller must then queue a request, which wakes the mount.
std::vector<PageRead> list_unanswered_reads(SharedRequests& shared, int device);
// For the watchdog, once the mount has ended. These fail requests with ENOTCONN.
// Fails the forwarded requests, and those of the page cache that the mount has read, but no sentinel's
// SETATTR.
void fail_listed_requests(const SharedRequests& shared, int device);
// Empties the kernel's queue. Returns false once the connection has ended.
bool fail_queued_requests(int device, std::span<char> buffer, bool keeps_sync_barrier);
// For the mount, once the watchdog has ended. A request that it has read but not forwarded may be incomplete,
// and fails with EIO.
void finish_interrupted_drain(SharedRequests& shared, int device);

// For the mount.
class RequestReader {
 public:
  RequestReader(SharedRequests& shared, int device) : shared_(shared), device_(device) {}

  // Returns as read does.
  ssize_t read_request(std::span<char> buffer);
  // True if read_request has a request although the device may not be readable.
  [[nodiscard]] bool has_forwarded_request() const;
  void record_reply(std::uint64_t request_id);

 private:
  ssize_t read_next_request(std::span<char> buffer);
  [[nodiscard]] bool is_draining() const;

  SharedRequests& shared_;
  int device_;
  std::string deferred_retrieval_;
  absl::flat_hash_map<std::uint64_t, std::size_t> slot_indexes_;  // By request id.
  std::vector<std::size_t> free_slot_indexes_;
};

}  // namespace shoal
