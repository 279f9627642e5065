#include "mount/syncfs/sentinel/sentinel_writer.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <cstdlib>
#include <string>

#include "mount/child_process.h"
#include "mount/syncfs/sentinel/sentinel_inode.h"

namespace shoal {
namespace {

// The process inherits its three descriptors in place of the standard streams.
constexpr int kMappedDescriptor = 0;
constexpr int kSocketDescriptor = 1;
constexpr int kWrittenDescriptor = 2;

int write_file(const FileDescriptor& file) {
  return (::fcntl(file.get(), F_GETFL) & O_DIRECT) != 0 ? write_sentinel(file) : modify_first_page(file);
}

}  // namespace

int SentinelWriter::run_process() {
  ::prctl(PR_SET_NAME, std::string(kProcessName).c_str());
  int error_number = ::mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE, kMappedDescriptor, 0) == MAP_FAILED
                         ? errno
                         : write_file(FileDescriptor(kWrittenDescriptor));
  ::send(kSocketDescriptor, &error_number, sizeof(error_number), MSG_NOSIGNAL);
  ::recv(kSocketDescriptor, &error_number, sizeof(error_number), 0);
  return EXIT_SUCCESS;
}

SentinelWriter::~SentinelWriter() {
  socket_ = {};
  if (process_id_ != 0) ::waitpid(process_id_, nullptr, 0);
}

int SentinelWriter::write_in_process(const FileDescriptor& mapped_file, const FileDescriptor& written_file) {
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0) return errno;
  socket_ = FileDescriptor(sockets[0]);
  int error_number =
      spawn_child_process(kProcessName, {mapped_file.get(), sockets[1], written_file.get()}, &process_id_);
  ::close(sockets[1]);
  if (error_number != 0) return error_number;
  return ::recv(socket_.get(), &error_number, sizeof(error_number), 0) > 0 ? error_number : ECHILD;
}

}  // namespace shoal
