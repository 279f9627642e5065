// Mappings and asynchronous I/O in a form that suits assertions.
#pragma once

#include <sys/mman.h>

#include <span>

#include "mount/posix_calls.h"

namespace shoal::mount_test {

class Mapping {
 public:
  Mapping(const FileDescriptor& file, std::size_t length, int protection = PROT_READ | PROT_WRITE,
          int flags = MAP_SHARED);
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping();

  [[nodiscard]] char* get_data() const { return data_; }
  [[nodiscard]] std::string load_bytes(std::size_t offset, std::size_t length) const {
    return {data_ + offset, length};
  }
  void store_bytes(std::size_t offset, std::string_view content) const {
    content.copy(data_ + offset, content.size());
  }
  // Returns the errno of msync, or 0.
  [[nodiscard]] int sync_pages() const;

 private:
  char* data_;
  std::size_t length_;
};

enum class AsyncInterface : std::uint8_t { kAio, kIoUring };

// If false, kIoUring uses AIO.
bool is_io_uring_available();

// These submit one request and wait for it. `flags` are those of pwritev2.
std::string read_asynchronously(AsyncInterface interface, const FileDescriptor& file, off_t offset,
                                std::size_t length);
// These return the number of transferred bytes, or a negated errno.
long try_read_asynchronously(AsyncInterface interface, const FileDescriptor& file, off_t offset,
                             std::span<char> buffer);
long try_write_unreadable_buffer(AsyncInterface interface, const FileDescriptor& file);
long try_write_asynchronously(AsyncInterface interface, const FileDescriptor& file, off_t offset,
                              std::string content, int flags);
void write_asynchronously(AsyncInterface interface, const FileDescriptor& file, off_t offset,
                          std::string content, int flags = 0);

std::string read_at(const FileDescriptor& file, off_t offset, std::size_t length);
// These repeat the call until the end of the file or of `length`.
std::string read_with_sendfile(const FileDescriptor& file, off_t offset, std::size_t length);
std::size_t copy_range(const FileDescriptor& source, off_t source_offset, const FileDescriptor& destination,
                       off_t destination_offset, std::size_t length);

}  // namespace shoal::mount_test
