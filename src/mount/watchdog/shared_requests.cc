#include "mount/watchdog/shared_requests.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <optional>
#include <utility>

#include "base/runtime/monotonic_clock.h"
#include "mount/dentries/node_table.h"

namespace shoal {
namespace {

template <typename Value>
Value load_unaligned(const char* address) {
  Value value = {};
  std::memcpy(&value, address, sizeof(value));
  return value;
}

std::optional<PageRead> parse_page_read(const char* request) {
  const auto header = load_unaligned<fuse_in_header>(request);
  if (header.opcode != FUSE_READ) return std::nullopt;
  const auto body = load_unaligned<fuse_read_in>(request + sizeof(header));
  if ((body.read_flags & FUSE_READ_LOCKOWNER) != 0) return std::nullopt;
  return PageRead{header.nodeid, body.offset, body.size};
}

bool is_page_writeback(const char* request) {
  return load_unaligned<fuse_in_header>(request).opcode == FUSE_WRITE &&
         (load_unaligned<fuse_write_in>(request + sizeof(fuse_in_header)).write_flags & FUSE_WRITE_CACHE) !=
             0;
}

bool is_sentinel_writeback(const fuse_in_header& header) {
  return header.opcode == FUSE_SETATTR && (header.nodeid & kSentinelBit) != 0;
}

void fail_request(int device, std::uint64_t request_id, int error_number) {
  const fuse_out_header reply{sizeof(reply), -error_number, request_id};
  std::ignore = ::write(device, &reply, sizeof(reply));
}

}  // namespace

std::vector<PageRead> list_unanswered_reads(SharedRequests& shared, int device) {
  while (shared.forwarded_size - shared.consumed_size + kRequestBufferSize <= SharedRequests::kRingSize) {
    char* request = &shared.ring[shared.forwarded_size % SharedRequests::kRingSize];
    shared.drain_deadline = read_monotonic_clock() + 1s;
    const ssize_t size = ::read(device, request, kRequestBufferSize);
    if (size <= 0) break;
    // An empty header follows the last forwarded request, for finish_interrupted_drain.
    std::memset(&shared.ring[(shared.forwarded_size + size) % SharedRequests::kRingSize], 0,
                sizeof(fuse_in_header));
    shared.forwarded_size += size;
  }
  shared.drain_deadline = MonotonicTime();
  std::vector<PageRead> reads;
  for (std::uint64_t offset = shared.consumed_size; offset != shared.forwarded_size;) {
    const char* request = &shared.ring[offset % SharedRequests::kRingSize];
    if (const std::optional<PageRead> read = parse_page_read(request)) reads.push_back(*read);
    offset += load_unaligned<fuse_in_header>(request).len;
  }
  for (const SharedRequests::Slot& slot : std::span(shared.slots).first(shared.slot_count)) {
    const std::uint64_t request_id = slot.request_id;
    const PageRead read = slot.read;
    if (request_id != 0 && read.length != 0 && slot.request_id == request_id) reads.push_back(read);
  }
  return reads;
}

void fail_listed_requests(const SharedRequests& shared, int device) {
  for (std::uint64_t offset = shared.consumed_size; offset != shared.forwarded_size;) {
    const auto header = load_unaligned<fuse_in_header>(&shared.ring[offset % SharedRequests::kRingSize]);
    if (!is_sentinel_writeback(header)) fail_request(device, header.unique, ENOTCONN);
    offset += header.len;
  }
  for (const SharedRequests::Slot& slot : std::span(shared.slots).first(shared.slot_count)) {
    if (slot.request_id != 0) fail_request(device, slot.request_id, ENOTCONN);
  }
}

bool fail_queued_requests(int device, std::span<char> buffer, bool keeps_sync_barrier) {
  while (::read(device, buffer.data(), buffer.size()) > 0) {
    const auto header = load_unaligned<fuse_in_header>(buffer.data());
    if (!keeps_sync_barrier || !is_sentinel_writeback(header)) fail_request(device, header.unique, ENOTCONN);
  }
  return errno != ENODEV;
}

void finish_interrupted_drain(SharedRequests& shared, int device) {
  char* request = &shared.ring[shared.forwarded_size % SharedRequests::kRingSize];
  const auto header = load_unaligned<fuse_in_header>(request);
  if (header.unique != 0 && header.opcode != FUSE_NOTIFY_REPLY) fail_request(device, header.unique, EIO);
  std::memset(request, 0, sizeof(header));
  shared.drain_deadline = MonotonicTime();
}

bool RequestReader::is_draining() const {
  const MonotonicTime deadline = shared_.drain_deadline;
  return deadline != MonotonicTime() && read_monotonic_clock() < deadline;
}

bool RequestReader::has_forwarded_request() const {
  return shared_.consumed_size != shared_.forwarded_size || !deferred_retrieval_.empty();
}

ssize_t RequestReader::read_next_request(std::span<char> buffer) {
  while (!is_draining()) {
    if (shared_.consumed_size != shared_.forwarded_size) {
      const char* request = &shared_.ring[shared_.consumed_size % SharedRequests::kRingSize];
      const std::uint32_t size = load_unaligned<fuse_in_header>(request).len;
      std::memcpy(buffer.data(), request, size);
      shared_.consumed_size += size;
      return size;
    }
    if (!deferred_retrieval_.empty())
      return static_cast<ssize_t>(std::exchange(deferred_retrieval_, {}).copy(buffer.data(), buffer.size()));
    const ssize_t size = ::read(device_, buffer.data(), buffer.size());
    if (size <= 0 || (!is_draining() && !has_forwarded_request())) return size;
    const auto header = load_unaligned<fuse_in_header>(buffer.data());
    if (header.opcode != FUSE_NOTIFY_REPLY || header.unique >= kFirstMarkerId) return size;
    deferred_retrieval_.assign(buffer.data(), size);
  }
  errno = EAGAIN;
  return -1;
}

ssize_t RequestReader::read_request(std::span<char> buffer) {
  const ssize_t size = read_next_request(buffer);
  if (size <= 0) return size;
  const std::optional<PageRead> read =
      is_page_writeback(buffer.data()) ? PageRead{} : parse_page_read(buffer.data());
  if (!read || slot_indexes_.size() == shared_.slots.size()) return size;
  if (free_slot_indexes_.empty()) free_slot_indexes_.push_back(shared_.slot_count++);
  const std::size_t index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  const std::uint64_t request_id = load_unaligned<fuse_in_header>(buffer.data()).unique;
  slot_indexes_[request_id] = index;
  shared_.slots[index].read = *read;
  shared_.slots[index].request_id = request_id;
  return size;
}

void RequestReader::record_reply(std::uint64_t request_id) {
  const auto entry = slot_indexes_.extract(request_id);
  if (!entry) return;
  shared_.slots[entry.mapped()].request_id = 0;
  free_slot_indexes_.push_back(entry.mapped());
}

}  // namespace shoal
