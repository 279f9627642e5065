#include "mount/syncfs/sentinel/sentinel_inode.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <string>
#include <thread>
#include <utility>

#include "mount/kernel/node_paths.h"
#include "mount/kernel/thread_start.h"
#include "protocol/inode_number.h"

namespace shoal {
namespace {

// The ioctl commands of run_steps.
constexpr unsigned kWaitForWrite = _IO('s', 1);
constexpr unsigned kFinishSteps = _IO('s', 2);
constexpr unsigned kMarkAsBad = _IO('s', 3);
constexpr unsigned kCheckFirstPageLock = _IO('s', 4);
constexpr unsigned kUnlockSecondPage = _IO('s', 5);
// Those of modify_first_page.
constexpr unsigned kHoldPageWriteback = _IO('s', 6);
constexpr unsigned kCheckPageWriteback = _IO('s', 7);
constexpr std::uint64_t kAttributeTimeoutSeconds = 86'400;
constexpr Duration kPollInterval = 50us;
constexpr int kMaxPollCount = 20'000;

off_t get_page_size() { return ::sysconf(_SC_PAGESIZE); }

off_t get_initial_size() { return SentinelInode::kPageCount * get_page_size(); }

// The write begins at offset 0.
std::uint32_t get_write_size() { return static_cast<std::uint32_t>(get_initial_size() + 1); }

bool has_size(const FileDescriptor& file, off_t expected_size) {
  int size = 0;
  return ::ioctl(file.get(), FIONREAD, &size) == 0 && size == expected_size;
}

bool send_command(const FileDescriptor& file, unsigned command) {
  return ::ioctl(file.get(), command, nullptr) == 0;
}

// Sends no READ if the page is cached or locked.
bool start_read(const FileDescriptor& file, off_t page_index) {
  return ::posix_fadvise(file.get(), page_index * get_page_size(), 1, POSIX_FADV_WILLNEED) == 0;
}

bool poll_until(const auto& condition) {
  for (int index = 0; index < kMaxPollCount; ++index) {
    if (condition()) return true;
    std::this_thread::sleep_for(kPollInterval);
  }
  return false;
}

// Step 2. Returns true once the writer has raised the size, and cannot pass a locked page.
bool block_writer(const FileDescriptor& file) {
  const auto has_raised_size = [&] { return has_size(file, get_write_size()); };
  return start_read(file, 0) && start_read(file, 1) &&
         poll_until([&] { return start_read(file, 0) && send_command(file, kCheckFirstPageLock); }) &&
         (has_raised_size() || (send_command(file, kUnlockSecondPage) && poll_until(has_raised_size)));
}

// Also requests step 4. Returns false unless the inode is bad and hashed.
bool mark_as_bad(const FileDescriptor& directory, NodeId node_id, const FileDescriptor& file) {
  if (!send_command(file, kMarkAsBad)) return false;
  struct statx status = {};
  const bool is_bad = ::statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &status) != 0;
  return !open_name(directory, make_private_name(node_id)) && errno == ENOENT && is_bad;
}

}  // namespace

int write_sentinel(const FileDescriptor& file) {
  const std::string content(get_write_size(), '\0');
  return ::pwrite(file.get(), content.data(), content.size(), 0) < 0 ? errno : 0;
}

// Any writeback can clean the page during the fault, which then waits for that WRITE. So a WRITE stays
// unanswered only after the fault. The removal of the mapping sends one, unless the page is clean by then.
int modify_first_page(const FileDescriptor& file) {
  for (int index = 0; index < kMaxPollCount; ++index) {
    void* const page = ::mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
    if (page == MAP_FAILED || ::madvise(page, 1, MADV_POPULATE_WRITE) != 0 ||
        !send_command(file, kHoldPageWriteback) || ::munmap(page, 1) != 0)
      return errno;
    if (send_command(file, kCheckPageWriteback)) return 0;
  }
  return errno;
}

SentinelFile::SentinelFile(const FileDescriptor& directory, NodeId node_id)
    : directory_(directory), node_id_(node_id), file_(open_file(O_RDONLY)), open_error_number_(errno) {}

FileDescriptor SentinelFile::open_file(int flags) const {
  return FileDescriptor(::openat(directory_.get(), make_private_name(node_id_).c_str(), flags | O_CLOEXEC));
}

int SentinelFile::run_steps(const FileDescriptor& file, bool skips_fsync) {
  if (!file_) return open_error_number_;
  if (!file) return errno;
  int write_error_number = 0;
  std::jthread writer = start_thread([&] {
    write_error_number = writer_process_.write_in_process(file_, file);
    if (write_error_number != 0) send_command(file, kFinishSteps);
  });
  const bool is_lowered = send_command(file, kWaitForWrite) && block_writer(file) &&
                          start_read(file, SentinelInode::kPageCount) &&
                          poll_until([&] { return has_size(file, get_initial_size()); });
  const bool is_bad = is_lowered && skips_fsync && mark_as_bad(directory_, node_id_, file);
  send_command(file, kFinishSteps);
  writer.join();
  if (write_error_number != 0 && (!is_bad || write_error_number != EIO)) return write_error_number;
  return is_lowered && has_size(file, get_write_size()) ? 0 : EPROTO;
}

int SentinelFile::make_dirty(bool skips_fsync) {
  return run_steps(open_file(O_RDWR | O_DIRECT), skips_fsync);
}

int SentinelFile::write_back_inode(bool skips_fsync) {
  const FileDescriptor file = open_file(O_RDWR | O_DIRECT);
  if (const int error_number = run_steps(file, skips_fsync)) return error_number;
  // The FALLOCATE fails, but the kernel then writes the inode back and records the result.
  std::ignore = ::fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, 1);
  return 0;
}

int SentinelFile::start_page_writeback() {
  if (!file_) return open_error_number_;
  const FileDescriptor file = open_file(O_RDWR);
  return file ? writer_process_.write_in_process(file_, file) : errno;
}

SentinelInode::~SentinelInode() {
  finish_steps();
  finish_writeback();
}

void SentinelInode::send_reply(std::uint64_t& request_id, std::string_view body, int error_number) const {
  if (request_id == 0) return;
  const fuse_out_header header{static_cast<std::uint32_t>(sizeof(header) + body.size()), -error_number,
                               std::exchange(request_id, 0)};
  std::string reply(reinterpret_cast<const char*>(&header), sizeof(header));
  reply += body;
  std::ignore = ::write(device_, reply.data(), reply.size());
}

fuse_attr SentinelInode::get_attributes() const {
  return {.ino = encode_inode_number(node_id_),
          .size = static_cast<std::uint64_t>(get_initial_size()),
          .mode = static_cast<mode_t>((node_id_ == kSentinelDirectoryId ? S_IFDIR : S_IFREG) | S_IRWXU),
          .nlink = 1,
          .uid = ::geteuid(),
          .gid = ::getegid()};
}

void SentinelInode::send_page(std::uint64_t& request_id) const {
  send_reply(request_id, std::string(get_page_size(), '\0'));
}

void SentinelInode::handle_read(std::uint64_t request_id, std::uint64_t page_index) {
  if (page_index >= kPageCount) return send_reply(request_id, {});
  if (page_index == 0 && !std::exchange(has_read_first_page_, true)) return send_page(request_id);
  if (page_index == 1 && write_request_id_ == 0) return send_page(request_id);
  read_request_ids_[page_index] = request_id;
  if (page_index == 1) send_struct(write_request_id_, fuse_write_out{.size = get_write_size()});
}

void SentinelInode::finish_steps() {
  has_finished_steps_ = true;
  send_struct(ioctl_request_id_, fuse_ioctl_out{.result = -ECANCELED});
  send_struct(write_request_id_, fuse_write_out{.size = get_write_size()});
  for (std::uint64_t& request_id : read_request_ids_) send_page(request_id);
}

bool SentinelInode::is_hashed() const {
  const struct {
    fuse_out_header header;
    fuse_notify_inval_inode_out body;
  } notification{{sizeof(notification), FUSE_NOTIFY_INVAL_INODE, 0}, {node_id_, -1, 0}};
  return ::write(device_, &notification, sizeof(notification)) >= 0;
}

void SentinelInode::finish_writeback() {
  if (writeback_error_number_ != 0) return send_reply(setattr_request_id_, {}, writeback_error_number_);
  send_struct(setattr_request_id_, fuse_attr_out{.attr = get_attributes()});
}

void SentinelInode::handle_request(const fuse_in_header& header) {
  std::uint64_t request_id = header.unique;
  const void* const body = &header + 1;
  switch (header.opcode) {
    case FUSE_LOOKUP:
      if (is_bad_) {
        finish_steps();
        return send_reply(request_id, {}, is_hashed() ? ENOENT : EPROTO);
      }
      return send_struct(request_id, fuse_entry_out{.nodeid = node_id_,
                                                    .attr_valid = kAttributeTimeoutSeconds,
                                                    .attr = get_attributes()});
    case FUSE_GETATTR:
      if (is_bad_) return send_struct(request_id, fuse_attr_out{});
      return send_struct(request_id,
                         fuse_attr_out{.attr_valid = kAttributeTimeoutSeconds, .attr = get_attributes()});
    case FUSE_GETXATTR:
      return send_reply(request_id, {}, ENODATA);
    case FUSE_OPEN:
      // Only the end of the SentinelWriter may clean the inode.
      return send_struct(request_id, fuse_open_out{.open_flags = FOPEN_KEEP_CACHE | FOPEN_NOFLUSH});
    case FUSE_WRITE:
      if (const auto* write = static_cast<const fuse_write_in*>(body);
          (write->write_flags & FUSE_WRITE_CACHE) != 0 && !holds_page_writeback_)
        return send_struct(request_id, fuse_write_out{.size = write->size});
      write_request_id_ = request_id;
      break;
    case FUSE_IOCTL:
      switch (static_cast<const fuse_ioctl_in*>(body)->cmd) {
        case kMarkAsBad:
          is_bad_ = true;
          return send_struct(request_id, fuse_ioctl_out{});
        case kCheckFirstPageLock:
          return send_struct(request_id, fuse_ioctl_out{.result = read_request_ids_[0] != 0 ? 0 : -EAGAIN});
        case kUnlockSecondPage:
          send_page(read_request_ids_[1]);
          return send_struct(request_id, fuse_ioctl_out{});
        case kHoldPageWriteback:
          holds_page_writeback_ = true;
          return send_struct(request_id, fuse_ioctl_out{});
        case kCheckPageWriteback:
          holds_page_writeback_ = false;
          return send_struct(request_id, fuse_ioctl_out{.result = write_request_id_ != 0 ? 0 : -EAGAIN});
        case kWaitForWrite:
          break;
        default:
          has_finished_steps_ = true;
      }
      ioctl_request_id_ = std::exchange(request_id, ioctl_request_id_);
      send_reply(request_id, {}, ECANCELED);
      break;
    case FUSE_READ:
      handle_read(request_id, static_cast<const fuse_read_in*>(body)->offset / get_page_size());
      break;
    case FUSE_FLUSH:
    case FUSE_RELEASE:
      return send_reply(request_id, {});
    case FUSE_SETATTR:
      finish_writeback();
      setattr_request_id_ = request_id;
      has_writeback_begun_ = true;
      return;
    default:
      // ENOSYS would disable the operation for every file.
      return send_reply(request_id, {}, EOPNOTSUPP);
  }
  if (has_finished_steps_) finish_steps();
  if (write_request_id_ != 0) send_struct(ioctl_request_id_, fuse_ioctl_out{});
}

}  // namespace shoal
