// A page of the host's memory that belongs to one data directory. It outlives the process, is zero after a
// boot, and is in no snapshot of a disk. It is a mapped tmpfs file, which also names the data directory.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>

#include "base/common/result.h"
#include "base/runtime/file_descriptor.h"

namespace shoal {

class HostMemory {
 public:
  // Returns /dev/shm/shoal-UID.
  static std::filesystem::path get_default_directory();

  // Requires that the caller has locked `data_directory`. The file is in the directory `base_path`, or
  // in `base_path`.XXXXXX if another user has taken that name. Removes that directory's files whose data
  // directories were deleted. Fails unless it is on tmpfs and private to the user.
  static Result<HostMemory> open(const std::filesystem::path& data_directory,
                                 const std::filesystem::path& base_path = get_default_directory());

  [[nodiscard]] std::span<std::uint64_t> get_words() const { return {words_.get(), kWordCount}; }

  static constexpr std::size_t kWordCount = 32;

 private:
  HostMemory(FileDescriptor file, std::shared_ptr<std::uint64_t> words)
      : file_(std::move(file)), words_(std::move(words)) {}

  FileDescriptor file_;  // Its lock prevents the removal of the file.
  std::shared_ptr<std::uint64_t> words_;
};

}  // namespace shoal
