#include "mount/procfs/thread_file_reader.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <csignal>
#include <filesystem>
#include <thread>

namespace shoal {
namespace {

std::size_t count_descriptors() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
}

TEST(ThreadFileReaderTest, ReturnsTheCurrentContentUntilTheThreadEnds) {
  ThreadFileReader reader("comm");
  pid_t thread_id = 0;
  std::thread([&] {
    thread_id = ::gettid();
    for (const std::string name : {"first name", "second"}) {
      ::pthread_setname_np(::pthread_self(), name.c_str());
      EXPECT_EQ(reader.read_prefix(thread_id), name + "\n");
    }
  }).join();
  while (::tgkill(::getpid(), thread_id, 0) == 0) std::this_thread::yield();
  EXPECT_EQ(reader.read_prefix(thread_id), "");
  EXPECT_EQ(reader.read_prefix(0), "");
}

TEST(ThreadFileReaderTest, LimitsItsDescriptors) {
  const std::size_t initial_count = count_descriptors();
  ThreadFileReader reader("comm");
  for (std::size_t index = 0; index < 4 * ThreadFileReader::kThreadCapacity; ++index)
    std::thread([&] { EXPECT_NE(reader.read_prefix(::gettid()), ""); }).join();
  EXPECT_LE(count_descriptors(), initial_count + 2 * ThreadFileReader::kThreadCapacity);
}

}  // namespace
}  // namespace shoal
