#include <absl/cleanup/cleanup.h>
#include <pthread.h>
#include <sys/resource.h>

#include <atomic>
#include <cstdlib>
#include <new>

#include "library/library_test.h"

namespace {

// Every allocation of every thread fails once this reaches 0.
std::atomic<std::int64_t> remaining_allocation_count = INT64_MAX;

}  // namespace

// NOLINTBEGIN(*-no-malloc, bugprone-reserved-identifier, readability-*): these replace the runtime's
// functions.
void* operator new(std::size_t size, const std::nothrow_t&) noexcept {
  return remaining_allocation_count-- > 0 ? std::malloc(size) : nullptr;
}
void* operator new(std::size_t size) {
  if (void* memory = operator new(size, std::nothrow)) return memory;
  if (const std::new_handler handler = std::get_new_handler()) handler();
  throw std::bad_alloc();
}
void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, std::size_t) noexcept { std::free(memory); }
// A failed client is never freed.
extern "C" int __lsan_is_turned_off() { return 1; }
// NOLINTEND(*-no-malloc, bugprone-reserved-identifier, readability-*)

namespace shoal {
namespace {

[[nodiscard]] auto limit_free_descriptors(int free_count) {
  rlimit original{};
  EXPECT_EQ(::getrlimit(RLIMIT_NOFILE, &original), 0);
  const int first_free_descriptor = ::dup(STDERR_FILENO);
  ::close(first_free_descriptor);
  const rlimit lowered{static_cast<rlim_t>(first_free_descriptor + free_count), original.rlim_max};
  EXPECT_EQ(::setrlimit(RLIMIT_NOFILE, &lowered), 0);
  return absl::Cleanup([original] { ::setrlimit(RLIMIT_NOFILE, &original); });
}

void set_default_stack_size(std::size_t size) {
  pthread_attr_t attributes;
  ::pthread_attr_init(&attributes);
  ::pthread_attr_setstacksize(&attributes, size);
  EXPECT_EQ(::pthread_setattr_default_np(&attributes), 0);
  ::pthread_attr_destroy(&attributes);
}

// RLIMIT_NPROC does not apply to root, but a stack that exceeds the address space gives the same EAGAIN.
[[nodiscard]] auto prevent_new_threads() {
  set_default_stack_size(std::size_t{1} << 60U);
  return absl::Cleanup([] { set_default_stack_size(8 * kMiB); });
}

class ResourceLimitTest : public LibraryTest {
 protected:
  const std::string config_path_ = cluster_.get_path() / "client.toml";
  const std::string content_ = std::string(4 * kMiB, 'a') + "end";
};

TEST_F(ResourceLimitTest, ConnectedClientWritesLargeFileWithoutFreeDescriptors) {
  // Connects to the leaders of both sets.
  for (int index = 0; index < 32; ++index)
    ASSERT_EQ(shoal_mkdir(client_, std::to_string(index).c_str(), 0777), 0);
  {
    const auto limit = limit_free_descriptors(0);
    ASSERT_EQ(publish_file("large", content_), 0) << shoal_get_last_error();
  }
  EXPECT_TRUE(read_file("large", 8 * kMiB) == content_);
}

TEST_F(ResourceLimitTest, ConnectReportsTheDescriptorLimit) {
  const auto limit = limit_free_descriptors(1);
  shoal_client* client = nullptr;
  EXPECT_EQ(shoal_connect(config_path_.c_str(), 60000, &client), -EMFILE);
  EXPECT_THAT(shoal_get_last_error(), testing::HasSubstr("Too many open files"));
}

TEST_F(ResourceLimitTest, ConnectedClientWritesLargeFileWithoutNewThreads) {
  const auto limit = prevent_new_threads();
  shoal_client* client = nullptr;
  EXPECT_EQ(shoal_connect(config_path_.c_str(), 60000, &client), -EAGAIN);
  ::sleep(2);  // The idle handshake threads exit.
  ASSERT_EQ(publish_file("large", content_), 0) << shoal_get_last_error();
  EXPECT_TRUE(read_file("large", 8 * kMiB) == content_);
}

// Allocates only inside the library. Returns the first error, or 0.
ssize_t run_session(const char* config_path, const char* path, std::string_view content,
                    shoal_client*& client) {
  shoal_file* file = nullptr;
  ssize_t result = shoal_connect(config_path, 60000, &client);
  if (result >= 0) result = shoal_open(client, path, O_RDWR | O_CREAT | O_EXCL, 0666, &file);
  if (result >= 0) result = shoal_append(file, content.data(), 64, nullptr);
  if (result >= 0) result = shoal_pwrite(file, content.data(), content.size(), kMiB);
  if (result >= 0) result = shoal_flistxattr(file, nullptr, 0);
  if (result >= 0) result = shoal_close(file);
  if (result >= 0) result = shoal_disconnect(client);
  return result;
}

TEST(MemoryLimitTest, CallsReturnEnomemWhereverMemoryRunsOut) {
  LocalCluster cluster;
  ASSERT_THAT(cluster.start({"--servers", "3"}), Succeeds());
  const std::string config_path = cluster.get_path() / "client.toml";
  const std::string content(128 * kKiB, 'a');
  int failed_client_count = 0;
  for (int allocation_count = 0;; ++allocation_count) {
    const std::string path = std::to_string(allocation_count);
    shoal_client* client = nullptr;
    remaining_allocation_count = allocation_count;
    const ssize_t result = run_session(config_path.c_str(), path.c_str(), content, client);
    remaining_allocation_count = INT64_MAX;
    if (result == 0) break;
    ASSERT_EQ(result, -ENOMEM) << "allocation_count=" << allocation_count << ": " << shoal_get_last_error();
    if (client == nullptr || !std::string_view(shoal_get_last_error()).starts_with("the client has failed"))
      continue;
    ++failed_client_count;
    EXPECT_EQ(shoal_mkdir(client, "directory", 0777), -ENOMEM);
    EXPECT_EQ(shoal_disconnect(client), -ENOMEM);
  }
  EXPECT_GT(failed_client_count, 20);
}

}  // namespace
}  // namespace shoal
