// Makes a whole file appear under its name atomically.
#pragma once

#include "posix/volume.h"

namespace shoal::c_api {

struct PublishRequest {
  std::string_view path;
  std::string_view content;
  std::uint32_t permissions = 0;
  RenameMode rename_mode = RenameMode::kReplace;
};

// A new file of at most one chunk is one log entry. Otherwise a temporary file in the same directory is
// written and renamed; it is removed after a failure other than a timeout.
Task<Status> publish_file(EventLoop& loop, posix::Volume& volume, PublishRequest request);

}  // namespace shoal::c_api
