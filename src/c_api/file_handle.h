// The file handle of the C API, and the checks of its access mode.
#pragma once

#include "c_api/call.h"

// All members but `client` and `flags` belong to the loop's thread until shoal_close.
struct shoal_file {  // NOLINT(readability-identifier-naming): declared in the C header.
  [[nodiscard]] bool is_writable() const { return (flags & O_ACCMODE) != O_RDONLY; }
  // The handle owns its locks, as an open file description does.
  [[nodiscard]] std::uint64_t get_lock_owner_id() const { return reinterpret_cast<std::uintptr_t>(this); }

  shoal_client& client;
  const int flags;
  shoal::Attributes inode;
  std::unique_ptr<shoal::OpenFile> file;
  std::shared_ptr<shoal::FileLocks> locks;  // Null until its first lock request.
};

namespace shoal::c_api {

inline Status check_readable(const shoal_file* file) {
  SHOAL_TRY(check_not_null({{"file", file}}));
  if ((file->flags & O_ACCMODE) != O_WRONLY) return {};
  return Error{ErrorCode::kBadHandle, "the file was opened with O_WRONLY"};
}

inline Status check_writable(const shoal_file* file) {
  SHOAL_TRY(check_not_null({{"file", file}}));
  return file->is_writable() ? Status() : Error{ErrorCode::kBadHandle, "the file was opened with O_RDONLY"};
}

}  // namespace shoal::c_api
