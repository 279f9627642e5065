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

std::optional<PageRequest> parse_page_request(const char* message) {
  const auto header = load_unaligned<fuse_in_header>(message);
  if (header.opcode == FUSE_READ) {
    const auto body = load_unaligned<fuse_read_in>(message + sizeof(header));
    if ((body.read_flags & FUSE_READ_LOCKOWNER) == 0)
      return PageRequest{header.unique, header.nodeid, body.fh,
                         body.offset,   body.size,     /*is_writeback=*/false};
  } else if (header.opcode == FUSE_WRITE) {
    const auto body = load_unaligned<fuse_write_in>(message + sizeof(header));
    if ((body.write_flags & FUSE_WRITE_CACHE) != 0)
      return PageRequest{header.unique, header.nodeid, body.fh,
                         body.offset,   body.size,     /*is_writeback=*/true};
  }
  return std::nullopt;
}

bool is_sentinel_writeback(const fuse_in_header& header) {
  return header.opcode == FUSE_SETATTR && (header.nodeid & kSentinelBit) != 0;
}

void fail_request(int device, std::uint64_t request_id, int error_number) {
  const fuse_out_header reply{sizeof(reply), -error_number, request_id};
  std::ignore = ::write(device, &reply, sizeof(reply));
}

}  // namespace

std::vector<PageRequest> list_page_requests(SharedRequests& shared, int device) {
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
  std::vector<PageRequest> requests;
  for (std::uint64_t offset = shared.consumed_size; offset != shared.forwarded_size;) {
    const char* message = &shared.ring[offset % SharedRequests::kRingSize];
    if (const std::optional<PageRequest> request = parse_page_request(message)) requests.push_back(*request);
    offset += load_unaligned<fuse_in_header>(message).len;
  }
  for (const SharedRequests::Slot& slot : std::span(shared.slots).first(shared.slot_count)) {
    const std::uint64_t request_id = slot.request_id;
    const PageRequest request = slot.request;
    if (request_id != 0 && slot.request_id == request_id) requests.push_back(request);
  }
  return requests;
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

bool RequestReader::try_convert_page_copy(char* message) const {
  static_assert(sizeof(fuse_notify_retrieve_in) == sizeof(fuse_write_in));
  auto header = load_unaligned<fuse_in_header>(message);
  if (header.opcode != FUSE_NOTIFY_REPLY) return false;
  const auto slot_index = slot_indexes_.find(header.unique - kFirstPageCopyId);
  const auto copy = load_unaligned<fuse_notify_retrieve_in>(message + sizeof(header));
  if (slot_index == slot_indexes_.end() || copy.size == 0) return false;
  header.opcode = FUSE_WRITE;
  const fuse_write_in body{.fh = shared_.slots[slot_index->second].request.handle_id,
                           .offset = copy.offset,
                           .size = copy.size,
                           .write_flags = FUSE_WRITE_CACHE};
  std::memcpy(message, &header, sizeof(header));
  std::memcpy(message + sizeof(header), &body, sizeof(body));
  return true;
}

ssize_t RequestReader::read_request(std::span<char> buffer) {
  const ssize_t size = read_next_request(buffer);
  if (size <= 0 || try_convert_page_copy(buffer.data())) return size;
  const std::optional<PageRequest> request = parse_page_request(buffer.data());
  if (!request || slot_indexes_.size() == shared_.slots.size()) return size;
  if (free_slot_indexes_.empty()) free_slot_indexes_.push_back(shared_.slot_count++);
  const std::size_t index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  slot_indexes_[request->request_id] = index;
  shared_.slots[index].request = *request;
  shared_.slots[index].request_id = request->request_id;
  return size;
}

void RequestReader::record_reply(std::uint64_t request_id) {
  const auto entry = slot_indexes_.extract(request_id);
  if (!entry) return;
  shared_.slots[entry.mapped()].request_id = 0;
  free_slot_indexes_.push_back(entry.mapped());
}

}  // namespace shoal
