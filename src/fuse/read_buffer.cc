#include "fuse/read_buffer.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>

#include <algorithm>
#include <bit>
#include <climits>
#include <fstream>
#include <sstream>
#include <vector>

#include "fuse/caller_memory.h"
#include "fuse/thread_status.h"
#include "runtime/file_descriptor.h"

namespace shoal {
namespace {

// Bits of an entry of /proc/ID/pagemap.
constexpr std::uint64_t kPresentOrSwapped = std::uint64_t{3} << 62;
constexpr std::uint64_t kFileBacked = std::uint64_t{1} << 61;

struct Segment {
  std::uint64_t address = 0;
  std::uint64_t length = 0;
};

struct SharedMapping {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
  std::uint64_t offset = 0;
  std::uint64_t inode_number = 0;
};

std::vector<Segment> list_call_segments(pid_t thread_id, const SystemCall& call) {
  if (call.is_io_uring_worker) return {};
  if (call.number == SYS_read || call.number == SYS_pread64) return {{call.arguments[1], call.arguments[2]}};
  if (call.number != SYS_readv && call.number != SYS_preadv && call.number != SYS_preadv2) return {};
  std::vector<iovec> parts(std::min<std::uint64_t>(call.arguments[2], IOV_MAX));
  parts.resize(read_caller_memory(thread_id, call.arguments[1], std::as_writable_bytes(std::span(parts))) /
               sizeof(iovec));
  std::vector<Segment> segments;
  segments.reserve(parts.size());
  for (const iovec& part : parts)
    segments.push_back({std::bit_cast<std::uint64_t>(part.iov_base), part.iov_len});
  return segments;
}

// The kernel advances the file position after the last request of a call.
std::optional<std::uint64_t> find_call_offset(pid_t thread_id, const SystemCall& call) {
  std::uint64_t offset = call.arguments[3];
  if (call.number != SYS_read && call.number != SYS_readv && offset != UINT64_MAX) return offset;
  std::ifstream info(
      make_thread_file_path(thread_id, "fdinfo/" + std::to_string(static_cast<int>(call.arguments[0]))));
  if (std::string label; !(info >> label >> offset)) return std::nullopt;
  return offset;
}

// The kernel splits a long call into several requests.
std::vector<Segment> list_request_segments(const DirectRead& read) {
  std::vector<Segment> segments = list_call_segments(read.thread_id, read.call);
  if (segments.empty()) return {};
  const std::optional<std::uint64_t> call_offset = find_call_offset(read.thread_id, read.call);
  if (!call_offset) return {};
  for (std::uint64_t offset = *call_offset; Segment & segment : segments) {
    const std::uint64_t end_offset = offset + segment.length;
    const std::uint64_t begin = std::max(offset, read.offset);
    const std::uint64_t end = std::min(end_offset, read.offset + read.length);
    segment = {segment.address + (begin - offset), end - std::min(begin, end)};
    offset = end_offset;
  }
  std::erase_if(segments, [](const Segment& segment) { return segment.length == 0; });
  return segments;
}

// Returns no entries on failure.
std::vector<std::uint64_t> read_page_entries(pid_t thread_id, std::uint64_t address, std::uint64_t length) {
  const auto page_size = static_cast<std::uint64_t>(::sysconf(_SC_PAGESIZE));
  std::vector<std::uint64_t> entries((address % page_size + length + page_size - 1) / page_size);
  const std::size_t byte_count = entries.size() * sizeof(std::uint64_t);
  const FileDescriptor file(
      ::open(make_thread_file_path(thread_id, "pagemap").c_str(), O_RDONLY | O_CLOEXEC));
  const auto offset = static_cast<off_t>(address / page_size * sizeof(std::uint64_t));
  if (::pread(file.get(), entries.data(), byte_count, offset) != static_cast<ssize_t>(byte_count)) return {};
  return entries;
}

std::vector<SharedMapping> list_shared_mappings(pid_t thread_id, dev_t device) {
  std::vector<SharedMapping> mappings;
  std::ifstream text(make_thread_file_path(thread_id, "maps"));
  for (std::string line; std::getline(text, line);) {
    SharedMapping mapping;
    unsigned major_number = 0;
    unsigned minor_number = 0;
    char separator = 0;
    std::string flags;
    std::istringstream(line) >> std::hex >> mapping.begin >> separator >> mapping.end >> flags >>
        mapping.offset >> major_number >> separator >> minor_number >> std::dec >> mapping.inode_number;
    if (flags.ends_with('s') && makedev(major_number, minor_number) == device) mappings.push_back(mapping);
  }
  return mappings;
}

}  // namespace

BufferState check_read_buffer(const DirectRead& read, dev_t device) {
  const auto& filled_pages = read.concurrent_requests.filled_pages;
  BufferState state = BufferState::kUnaffected;
  std::optional<std::vector<SharedMapping>> mappings;
  for (const Segment& segment : list_request_segments(read)) {
    const std::vector<std::uint64_t> entries =
        read_page_entries(read.thread_id, segment.address, segment.length);
    const bool is_removed =
        std::ranges::any_of(entries, [](std::uint64_t entry) { return (entry & kPresentOrSwapped) == 0; });
    const bool is_file_backed =
        std::ranges::any_of(entries, [](std::uint64_t entry) { return (entry & kFileBacked) != 0; });
    if (!is_removed && !is_file_backed) continue;
    if (!mappings) mappings = list_shared_mappings(read.thread_id, device);
    for (const SharedMapping& mapping : *mappings) {
      const std::uint64_t begin = std::max(mapping.begin, segment.address);
      const std::uint64_t end = std::min(mapping.end, segment.address + segment.length);
      if (begin >= end) continue;
      const PageRange pages = get_pages(mapping.offset + (begin - mapping.begin), end - begin);
      const auto filled = filled_pages.find(mapping.inode_number);
      if (is_removed || (filled != filled_pages.end() && intersects(filled->second, pages)))
        return BufferState::kRemoved;
      state = BufferState::kMapped;
    }
  }
  return state;
}

}  // namespace shoal
