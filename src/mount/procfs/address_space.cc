#include "mount/procfs/address_space.h"

#include <fcntl.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "mount/procfs/thread_status.h"
#include "protocol/inode_number.h"

namespace shoal {
namespace {

// Bits of an entry of /proc/ID/pagemap.
constexpr std::uint64_t kPresentOrSwapped = std::uint64_t{3} << 62;
constexpr std::uint64_t kFileBacked = std::uint64_t{1} << 61;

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

}  // namespace

std::vector<Mapping> list_mappings(pid_t thread_id) {
  std::vector<Mapping> mappings;
  std::ifstream text(make_thread_file_path(thread_id, "maps"));
  for (std::string line; std::getline(text, line);) {
    Mapping& mapping = mappings.emplace_back();
    std::uint64_t end_address = 0;
    unsigned major_number = 0;
    unsigned minor_number = 0;
    ino_t inode_number = 0;
    char separator = 0;
    std::string flags;
    std::istringstream fields(line);
    fields >> std::hex >> mapping.address >> separator >> end_address >> flags >> mapping.file_offset >>
        major_number >> separator >> minor_number >> std::dec >> inode_number >> std::ws;
    std::getline(fields, mapping.name);
    mapping.length = end_address - mapping.address;
    mapping.file_id = {makedev(major_number, minor_number), decode_inode_number(inode_number)};
    mapping.is_writable = flags.find('w') != std::string::npos;
    mapping.is_shared = flags.ends_with('s');
  }
  return mappings;
}

bool is_anonymous_memory(pid_t thread_id, std::uint64_t address, std::uint64_t length) {
  const std::vector<std::uint64_t> entries = read_page_entries(thread_id, address, length);
  return !entries.empty() && std::ranges::all_of(entries, [](std::uint64_t entry) {
    return (entry & kPresentOrSwapped) != 0 && (entry & kFileBacked) == 0;
  });
}

FileDescriptor open_address_space(pid_t thread_id) {
  return FileDescriptor(::open(make_thread_file_path(thread_id, "mem").c_str(), O_RDWR | O_CLOEXEC));
}

}  // namespace shoal
