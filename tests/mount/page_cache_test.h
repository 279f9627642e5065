// The base of the tests of file content. With the parameter true, the mounts have the option page_cache.
#pragma once

#include <thread>

#include "base/common/units.h"
#include "mount/file_access.h"
#include "mount/mount_test.h"

namespace shoal::mount_test {

constexpr std::size_t kPageSize = 4096;

inline void run_threads(std::size_t thread_count, const std::function<void(std::size_t)>& function) {
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (std::size_t index = 0; index < thread_count; ++index) threads.emplace_back(function, index);
}

class PageCacheTest : public MountTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    MountTest::SetUp();
    if (!GetParam() || IsSkipped() || HasFatalFailure()) return;
    first_ = add_mount({"-o", "page_cache"});
    second_ = add_mount({"-o", "page_cache"});
  }

  // Returns the test's file on the first mount for an even `index`, and otherwise on the second.
  [[nodiscard]] path get_file_path(std::size_t index) const {
    return (index % 2 == 0 ? first_ : second_) / "file";
  }
};

}  // namespace shoal::mount_test
