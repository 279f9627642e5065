#include "mount/kernel/reply_queue.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstring>
#include <mutex>
#include <thread>
#include <vector>

#include "mount/kernel/kernel_caller.h"
#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

// Stands for the FUSE device. A reply is one int.
struct Device {
  std::mutex mutex;
  std::vector<int> replies;
  std::atomic<int> thread_write_count;  // Of the writes that writer threads have begun.
  Duration thread_delay{};
};

Device& get_device() {
  static Device device;
  return device;
}

ssize_t write_to_device(int /*descriptor*/, const void* message, std::size_t size) {
  Device& device = get_device();
  if (::gettid() != ::getpid()) {
    ++device.thread_write_count;
    std::this_thread::sleep_for(device.thread_delay);
  }
  const std::scoped_lock lock(device.mutex);
  std::memcpy(&device.replies.emplace_back(), message, sizeof(int));
  return static_cast<ssize_t>(size);
}

class ReplyQueueTest : public testing::Test {
 protected:
  ReplyQueueTest() {
    get_device().replies.clear();
    get_device().thread_write_count = 0;
    get_device().thread_delay = 0s;
  }

  // The reply's value is also its thread id.
  bool try_push(int reply) {
    const iovec part{&reply, sizeof(reply)};
    return queue_.try_push(reply, {&part, 1});
  }

  // Pushes replies until a writer thread is inside a slow write of the first. Returns their count.
  int start_slow_write(int first_reply) {
    constexpr int kReplyCount = 4;
    get_device().thread_delay = 200ms;
    queue_.begin_batch();
    for (int index = 0; index < kReplyCount; ++index) EXPECT_TRUE(try_push(first_reply + index));
    while (get_device().thread_write_count == 0) std::this_thread::yield();
    return kReplyCount;
  }

  static std::vector<int> list_replies() {
    const std::scoped_lock lock(get_device().mutex);
    return get_device().replies;
  }

  EpollEventLoop loop_;
  ReplyQueue queue_{loop_, /*descriptor=*/-1, write_to_device};
};

TEST_F(ReplyQueueTest, OneCallerNeedsNoThread) {
  EXPECT_FALSE(try_push(1));
  queue_.begin_batch();
  EXPECT_TRUE(try_push(2));
  queue_.end_batch();
  EXPECT_EQ(list_replies(), std::vector{2});
  EXPECT_EQ(get_device().thread_write_count, 0);
}

TEST_F(ReplyQueueTest, FlushWaitsForAWriteOnAnotherThread) {
  const int reply_count = start_slow_write(1);
  flush_queued_replies();
  EXPECT_EQ(std::ssize(list_replies()), reply_count);
}

TEST_F(ReplyQueueTest, ReadOfAThreadsStateWaitsForItsReply) {
  start_slow_write(::gettid());
  EXPECT_TRUE(is_runnable(::gettid()));
  EXPECT_EQ(std::ranges::count(list_replies(), ::gettid()), 1);
}

TEST_F(ReplyQueueTest, OnlyAnInvalidationForTheNextReplySkipsTheFlush) {
  const KernelCaller kernel(loop_);
  queue_.begin_batch();
  EXPECT_TRUE(try_push(1));
  kernel.prevent_reply_caching(/*node_id=*/1);
  EXPECT_TRUE(list_replies().empty());
  kernel.invalidate_attributes(/*node_id=*/1);
  EXPECT_EQ(list_replies(), std::vector{1});
}

TEST_F(ReplyQueueTest, EachReplyIsWrittenOnceWithoutAFlush) {
  std::vector<int> expected_replies;
  for (int batch_index = 0; batch_index < 5000; ++batch_index) {
    queue_.begin_batch();
    for (int index = 0; index <= batch_index % 40; ++index) {
      if (index == 30) queue_.end_batch();
      if (const int reply = static_cast<int>(expected_replies.size()); try_push(reply))
        expected_replies.push_back(reply);
    }
    queue_.end_batch();
    // A reply that no thread is responsible for ends the test by its timeout.
    while (batch_index % 7 == 0 && list_replies().size() < expected_replies.size()) std::this_thread::yield();
  }
  queue_.flush();
  std::vector<int> replies = list_replies();
  std::ranges::sort(replies);
  EXPECT_EQ(replies, expected_replies);
  EXPECT_GT(get_device().thread_write_count, 0);
}

}  // namespace
}  // namespace shoal
