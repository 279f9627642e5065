// A File on a local file system.
#pragma once

#include <sys/types.h>

#include <array>
#include <cerrno>
#include <filesystem>

#include "base/runtime/disk.h"
#include "base/runtime/file_descriptor.h"

namespace shoal {

// Returns the error of a system call, by default the last one, as "<operation> <path>: <strerror>".
Error make_file_error(std::string_view operation, const std::filesystem::path& path,
                      int error_number = errno);

// What a read fails with when the device or the file system cannot return the stored bytes. A direct
// read passes on the block layer's ENODATA (medium error) and EILSEQ (failed integrity check). ext4 and XFS
// report their own failed checksums as EBADMSG and their damaged structures as EUCLEAN.
constexpr std::array kUnreadableDataErrors{EIO, ENODATA, EILSEQ, EBADMSG, EUCLEAN};

// Like make_file_error, with kCorruption for kUnreadableDataErrors.
Error make_read_error(const std::filesystem::path& path, int error_number = errno);

// Makes the creations, renames and removals in `directory` durable.
Status sync_local_directory(const std::filesystem::path& directory);

class LocalFile final : public File {
 public:
  LocalFile(FileDescriptor descriptor, std::filesystem::path path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  Result<std::size_t> read(std::uint64_t offset, std::span<char> output) override;
  Status write(std::uint64_t offset, std::string_view content) override;
  Status sync() override;
  Status truncate(std::uint64_t size) override;
  // Extends a shorter file to `size` with zeros.
  Status allocate(std::uint64_t size) override;
  Status punch_hole(std::uint64_t offset, std::uint64_t length) override;
  void prefetch(std::uint64_t offset, std::uint64_t length) override;
  Result<std::uint64_t> get_size() override;
  Result<std::uint64_t> get_identity() override;

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  Status check_result(std::string_view operation, std::int64_t result) const;

  FileDescriptor descriptor_;
  std::filesystem::path path_;
};

}  // namespace shoal
