#include "mount/procfs/direct_readers.h"

#include <fmt/format.h>
#include <sys/syscall.h>

#include <algorithm>
#include <fstream>

#include "mount/procfs/address_space.h"
#include "mount/procfs/caller_memory.h"
#include "mount/procfs/thread_activity.h"
#include "mount/procfs/thread_inspector.h"
#include "mount/procfs/thread_status.h"
#include "mount/procfs/write_call_count.h"

namespace shoal {
namespace {

std::vector<pid_t> list_process_threads(pid_t thread_id) {
  std::vector<pid_t> thread_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", thread_id), error), end;
       thread != end; thread.increment(error))
    thread_ids.push_back(std::stoi(thread->path().filename()));
  return thread_ids;
}

std::vector<DirectReader> select_direct_readers(const std::vector<pid_t>& thread_ids, FileId mapped_file_id) {
  std::vector<DirectReader> readers;
  for (const pid_t thread_id : thread_ids) {
    if (!may_be_in_direct_io(thread_id)) continue;
    // read_system_call_text would keep a descriptor for each thread.
    std::string text;
    std::getline(std::ifstream(make_thread_file_path(thread_id, "syscall")), text);
    const std::optional<SystemCall> call = parse_system_call(text);
    if (!call || !call->is_synchronous_read()) continue;
    if (get_descriptor_file_id(thread_id, static_cast<int>(call->arguments[0])).first == mapped_file_id.first)
      continue;
    const DirectReader reader{thread_id, *call, read_read_call_count(thread_id)};
    if (reader.read_call_count && is_read_in_progress(reader)) readers.push_back(reader);
  }
  return readers;
}

}  // namespace

std::vector<DirectReader> list_direct_readers(const std::set<pid_t>& thread_ids, FileId mapped_file_id) {
  std::vector<DirectReader> readers;
  std::set<pid_t> inspected_ids;
  for (const pid_t thread_id : thread_ids) {
    if (!is_visible_in_proc(thread_id) || inspected_ids.contains(thread_id)) continue;
    const std::vector<pid_t> sibling_ids = list_process_threads(thread_id);
    inspected_ids.insert(sibling_ids.begin(), sibling_ids.end());
    const auto select_readers = std::bind_front(select_direct_readers, sibling_ids, mapped_file_id);
    std::ranges::copy(ThreadInspector::inspect_thread(thread_id, select_readers),
                      std::back_inserter(readers));
  }
  return readers;
}

bool is_read_in_progress(const DirectReader& reader) {
  return may_be_in_direct_io(reader.thread_id) &&
         read_read_call_count(reader.thread_id) == reader.read_call_count;
}

bool has_buffer_in_pages(const DirectReader& reader, FileId mapped_file_id, PageRange pages) {
  const std::vector<CallerBuffer> buffers = list_caller_buffers(reader.thread_id, reader.call);
  for (const Mapping& mapping : list_mappings(reader.thread_id)) {
    if (!mapping.is_shared || mapping.file_id != mapped_file_id) continue;
    for (const CallerBuffer& buffer : buffers) {
      const std::uint64_t begin = std::max(mapping.address, buffer.address);
      const std::uint64_t end = std::min(mapping.address + mapping.length, buffer.address + buffer.length);
      const std::uint64_t offset = mapping.file_offset + (begin - mapping.address);
      if (begin < end && intersects(pages, PageRange(offset, offset + (end - begin)))) return true;
    }
  }
  return false;
}

}  // namespace shoal
