#include "mount/file_access.h"

#include <gtest/gtest.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>

#include <cerrno>

#include "base/common/check.h"

namespace shoal::mount_test {
namespace {

struct Transfer {
  bool is_write = false;
  int descriptor = -1;
  off_t offset = 0;
  std::span<char> buffer;
  int flags = 0;
};

long transfer_with_aio(const Transfer& transfer) {
  aio_context_t context = 0;
  EXPECT_EQ(get_errno(::syscall(SYS_io_setup, 1, &context)), 0);
  iocb request = {};
  request.aio_lio_opcode = transfer.is_write ? IOCB_CMD_PWRITE : IOCB_CMD_PREAD;
  request.aio_fildes = transfer.descriptor;
  request.aio_buf = reinterpret_cast<std::uintptr_t>(transfer.buffer.data());
  request.aio_nbytes = transfer.buffer.size();
  request.aio_offset = transfer.offset;
  request.aio_rw_flags = transfer.flags;
  iocb* requests = &request;
  io_event event = {.res = -1};
  if (::syscall(SYS_io_submit, context, 1, &requests) == 1)
    ::syscall(SYS_io_getevents, context, 1, 1, &event, nullptr);
  ::syscall(SYS_io_destroy, context);
  return event.res;
}

long transfer_with_io_uring(const Transfer& transfer) {
  io_uring_params parameters = {};
  const FileDescriptor ring(static_cast<int>(::syscall(SYS_io_uring_setup, 1, &parameters)));
  // Container runtimes commonly disable io_uring.
  if (!ring) return transfer_with_aio(transfer);
  const auto map_ring = [&](std::size_t length, off_t offset) {
    return ::mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_SHARED, ring.get(), offset);
  };
  const std::size_t queue_size = parameters.sq_off.array + sizeof(unsigned);
  auto* queues = static_cast<char*>(map_ring(queue_size, IORING_OFF_SQ_RING));
  auto* request = static_cast<io_uring_sqe*>(map_ring(sizeof(io_uring_sqe), IORING_OFF_SQES));
  request->opcode = transfer.is_write ? IORING_OP_WRITE : IORING_OP_READ;
  request->fd = transfer.descriptor;
  request->addr = reinterpret_cast<std::uintptr_t>(transfer.buffer.data());
  request->len = transfer.buffer.size();
  request->off = transfer.offset;
  request->rw_flags = transfer.flags;
  *reinterpret_cast<unsigned*>(queues + parameters.sq_off.tail) = 1;
  EXPECT_EQ(::syscall(SYS_io_uring_enter, ring.get(), 1, 1, IORING_ENTER_GETEVENTS, nullptr, 0), 1);
  const long result = reinterpret_cast<io_uring_cqe*>(queues + parameters.cq_off.cqes)->res;
  ::munmap(queues, queue_size);
  ::munmap(request, sizeof(io_uring_sqe));
  return result;
}

long transfer_bytes(AsyncInterface interface, const Transfer& transfer) {
  return interface == AsyncInterface::kAio ? transfer_with_aio(transfer) : transfer_with_io_uring(transfer);
}

// Calls `transfer` with the remaining length until it returns 0, and returns the total.
std::size_t repeat_transfer(std::size_t length, const std::function<ssize_t(std::size_t)>& transfer) {
  std::size_t total_size = 0;
  while (total_size < length) {
    const ssize_t size = transfer(length - total_size);
    EXPECT_EQ(get_errno(size), 0);
    if (size <= 0) break;
    total_size += size;
  }
  return total_size;
}

}  // namespace

Mapping::Mapping(const FileDescriptor& file, std::size_t length, int protection, int flags)
    : data_(static_cast<char*>(::mmap(nullptr, length, protection, flags, file.get(), 0))), length_(length) {
  SHOAL_CHECK(data_ != MAP_FAILED, "mmap failed: errno={}", errno);
}

Mapping::~Mapping() { ::munmap(data_, length_); }

int Mapping::sync_pages() const { return get_errno(::msync(data_, length_, MS_SYNC)); }

bool is_io_uring_available() {
  io_uring_params parameters = {};
  return static_cast<bool>(FileDescriptor(static_cast<int>(::syscall(SYS_io_uring_setup, 1, &parameters))));
}

long try_read_asynchronously(AsyncInterface interface, const FileDescriptor& file, off_t offset,
                             std::span<char> buffer) {
  return transfer_bytes(interface, {.descriptor = file.get(), .offset = offset, .buffer = buffer});
}

long try_write_unreadable_buffer(AsyncInterface interface, const FileDescriptor& file) {
  const Mapping buffer(FileDescriptor(), 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS);
  return transfer_bytes(interface,
                        {.is_write = true, .descriptor = file.get(), .buffer = {buffer.get_data(), 1}});
}

std::string read_asynchronously(AsyncInterface interface, const FileDescriptor& file, off_t offset,
                                std::size_t length) {
  std::string content(length, '\0');
  const long size = try_read_asynchronously(interface, file, offset, content);
  EXPECT_GE(size, 0);
  return content.substr(0, std::max(size, 0L));
}

long try_write_asynchronously(AsyncInterface interface, const FileDescriptor& file, off_t offset,
                              std::string content, int flags) {
  return transfer_bytes(interface, {true, file.get(), offset, content, flags});
}

void write_asynchronously(AsyncInterface interface, const FileDescriptor& file, off_t offset,
                          std::string content, int flags) {
  const long size = std::ssize(content);
  EXPECT_EQ(try_write_asynchronously(interface, file, offset, std::move(content), flags), size);
}

std::string read_at(const FileDescriptor& file, off_t offset, std::size_t length) {
  std::string content(length, '\0');
  const ssize_t size = ::pread(file.get(), content.data(), length, offset);
  EXPECT_EQ(get_errno(size), 0);
  return content.substr(0, std::max<ssize_t>(size, 0));
}

std::string read_with_sendfile(const FileDescriptor& file, off_t offset, std::size_t length) {
  const FileDescriptor output(::memfd_create("output", MFD_CLOEXEC));
  const auto send_bytes = [&](std::size_t remaining) {
    return ::sendfile(output.get(), file.get(), &offset, remaining);
  };
  return read_at(output, 0, repeat_transfer(length, send_bytes));
}

std::size_t copy_range(const FileDescriptor& source, off_t source_offset, const FileDescriptor& destination,
                       off_t destination_offset, std::size_t length) {
  return repeat_transfer(length, [&](std::size_t remaining) {
    return ::copy_file_range(source.get(), &source_offset, destination.get(), &destination_offset, remaining,
                             0);
  });
}

}  // namespace shoal::mount_test
