#include "fuse/read_buffer.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <fstream>
#include <sstream>
#include <vector>

#include "fuse/thread_status.h"
#include "runtime/file_descriptor.h"

namespace shoal {
namespace {

// Bits of an entry of /proc/ID/pagemap.
constexpr std::uint64_t kPresentOrSwapped = std::uint64_t{3} << 62;
constexpr std::uint64_t kFileBacked = std::uint64_t{1} << 61;

// The kernel splits a long call into several requests, and advances the file position after the last.
std::optional<std::uint64_t> find_buffer_address(const DirectRead& read) {
  const SystemCall& call = read.call;
  if (call.is_io_uring_worker || (call.number != SYS_read && call.number != SYS_pread64)) return std::nullopt;
  std::uint64_t call_offset = call.arguments[3];
  if (call.number == SYS_read) {
    std::ifstream info(make_thread_file_path(
        read.thread_id, "fdinfo/" + std::to_string(static_cast<int>(call.arguments[0]))));
    if (std::string label; !(info >> label >> call_offset)) return std::nullopt;
  }
  if (read.offset < call_offset || read.offset - call_offset + read.length > call.arguments[2])
    return std::nullopt;
  return call.arguments[1] + (read.offset - call_offset);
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

bool is_in_shared_mapping(pid_t thread_id, std::uint64_t address, std::uint64_t length, dev_t device) {
  std::ifstream mappings(make_thread_file_path(thread_id, "maps"));
  for (std::string line; std::getline(mappings, line);) {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
    std::uint64_t offset = 0;
    unsigned major_number = 0;
    unsigned minor_number = 0;
    char separator = 0;
    std::string flags;
    std::istringstream(line) >> std::hex >> begin >> separator >> end >> flags >> offset >> major_number >>
        separator >> minor_number;
    if (begin < address + length && address < end && flags.ends_with('s') &&
        makedev(major_number, minor_number) == device)
      return true;
  }
  return false;
}

}  // namespace

BufferState check_read_buffer(const DirectRead& read, dev_t device) {
  const std::optional<std::uint64_t> address = find_buffer_address(read);
  if (!address) return BufferState::kUnaffected;
  const std::vector<std::uint64_t> entries = read_page_entries(read.thread_id, *address, read.length);
  const bool is_removed =
      std::ranges::any_of(entries, [](std::uint64_t entry) { return (entry & kPresentOrSwapped) == 0; });
  const bool is_file_backed =
      std::ranges::any_of(entries, [](std::uint64_t entry) { return (entry & kFileBacked) != 0; });
  if ((!is_removed && !is_file_backed) ||
      !is_in_shared_mapping(read.thread_id, *address, read.length, device))
    return BufferState::kUnaffected;
  return is_removed ? BufferState::kRemoved : BufferState::kMapped;
}

}  // namespace shoal
