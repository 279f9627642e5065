#include "mount/procfs/thread_file_reader.h"

#include <fcntl.h>
#include <unistd.h>

#include "mount/kernel/reply_queue.h"
#include "mount/procfs/thread_status.h"

namespace shoal {

std::string_view ThreadFileReader::read_prefix(pid_t thread_id) {
  if (!is_visible_in_proc(thread_id)) return {};
  flush_queued_replies(thread_id);
  FileDescriptor& file = descriptors_[thread_id];
  const auto read_file = [&] { return file ? ::pread(file.get(), buffer_.data(), buffer_.size(), 0) : -1; };
  ssize_t size = read_file();
  // The descriptor of a thread that has ended fails with ESRCH, even if another thread now has its id.
  if (size < 0) {
    file = FileDescriptor(::open(make_thread_file_path(thread_id, file_name_).c_str(), O_RDONLY | O_CLOEXEC));
    size = read_file();
  }
  return {buffer_.data(), size < 0 ? 0 : static_cast<std::size_t>(size)};
}

}  // namespace shoal
