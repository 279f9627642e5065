#include "fuse/reply_writer.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <pthread.h>

#include <array>
#include <set>

#include "fuse/thread_status.h"
#include "runtime/asio_event_loop.h"
#include "runtime/async.h"
#include "runtime/file_descriptor.h"

namespace shoal {
namespace {

constexpr int kRequestCount = 50 * ReplyWriter::kMinConsecutiveRequestCount;

std::array<FileDescriptor, 2> create_pipe() {
  std::array<int, 2> descriptors{};
  EXPECT_EQ(::pipe2(descriptors.data(), O_NONBLOCK | O_CLOEXEC), 0);
  return {FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
}

// A pipe stands in for /dev/fuse.
class ReplyWriterTest : public testing::Test {
 protected:
  std::uint64_t add_request(pid_t caller_id = ::gettid(), std::uint32_t opcode = FUSE_LOOKUP) {
    writer_.record_request(
        {.opcode = opcode, .unique = ++last_request_id_, .pid = static_cast<std::uint32_t>(caller_id)});
    return last_request_id_;
  }

  void write_reply(std::uint64_t request_id, Duration spin_duration = 1s) {
    fuse_out_header header{.len = sizeof(header), .unique = request_id};
    const iovec part{&header, sizeof(header)};
    EXPECT_EQ(writer_.write_reply({&part, 1}, spin_duration), ssize_t{sizeof(header)});
  }

  std::size_t count_copies(std::uint64_t request_id) {
    for (fuse_out_header header{}; ::read(pipe_[0].get(), &header, sizeof(header)) > 0;)
      received_ids_.insert(header.unique);
    return received_ids_.count(request_id);
  }

  // Returns true if both the reply thread and the event loop have written the reply.
  bool is_reply_duplicated(std::uint64_t request_id, Duration spin_duration = 1s) {
    write_reply(request_id, spin_duration);
    std::this_thread::sleep_for(50us);
    add_request(0, FUSE_FORGET);
    EXPECT_GE(count_copies(request_id), 1U);
    return count_copies(request_id) == 2;
  }

  void wait_until_thread_replies() {
    const MonotonicTime deadline = loop_.now() + 60s;
    while (!is_reply_duplicated(add_request())) ASSERT_LT(loop_.now(), deadline);
  }

  AsioEventLoop loop_;
  std::array<FileDescriptor, 2> pipe_ = create_pipe();
  ReplyWriter writer_{loop_, pipe_[1].get()};
  std::uint64_t last_request_id_ = 0;
  std::multiset<std::uint64_t> received_ids_;
};

// The caller never sleeps, so it starves the reply thread on its CPU.
TEST_F(ReplyWriterTest, ReplyIsWrittenBeforeTheNextRequestIsHandled) {
  wait_until_thread_replies();
  for (int index = 0; index < kRequestCount; ++index) {
    const std::uint64_t request_id = add_request();
    write_reply(request_id);
    add_request(0, FUSE_INTERRUPT);
    ASSERT_GE(count_copies(request_id), 1U);
  }
}

TEST_F(ReplyWriterTest, ReplyIsWrittenAfterTheTimeout) {
  wait_until_thread_replies();
  const std::uint64_t request_id = add_request();
  write_reply(request_id);
  const MonotonicTime deadline = loop_.now() + 100us;
  while (loop_.now() < deadline) {
  }
  loop_.run_until_complete(sleep_for(loop_, 0s));
  EXPECT_GE(count_copies(request_id), 1U);
}

TEST_F(ReplyWriterTest, NotificationFollowsTheReply) {
  wait_until_thread_replies();
  write_reply(add_request());
  write_reply(0);
  EXPECT_GE(count_copies(last_request_id_), 1U);
  EXPECT_EQ(count_copies(0), 1U);
}

TEST_F(ReplyWriterTest, FinishWritesTheLastReply) {
  wait_until_thread_replies();
  write_reply(add_request());
  writer_.finish_writes();
  EXPECT_GE(count_copies(last_request_id_), 1U);
}

TEST_F(ReplyWriterTest, ThreadIsNotUsedWithoutSpinning) {
  wait_until_thread_replies();
  EXPECT_FALSE(is_reply_duplicated(add_request(), 0s));
}

TEST_F(ReplyWriterTest, ThreadIsNotUsedForAnotherCaller) {
  wait_until_thread_replies();
  EXPECT_FALSE(is_reply_duplicated(add_request(::getppid())));
}

TEST_F(ReplyWriterTest, ThreadIsNotUsedWhileAnotherRequestIsUnanswered) {
  wait_until_thread_replies();
  add_request(0);
  EXPECT_FALSE(is_reply_duplicated(add_request()));
}

TEST_F(ReplyWriterTest, ThreadIsNotUsedForAnAttributeChange) {
  wait_until_thread_replies();
  EXPECT_FALSE(is_reply_duplicated(add_request(::gettid(), FUSE_SETATTR)));
}

TEST(FindLastCpuTest, SkipsACommandNameWithDelimiters) {
  std::thread([] {
    pthread_setname_np(pthread_self(), "a) b (c) 1");
    const auto cpu_index = static_cast<unsigned>(::sched_getcpu());
    cpu_set_t cpus = {};
    CPU_SET(cpu_index, &cpus);
    ASSERT_EQ(::sched_setaffinity(0, sizeof(cpus), &cpus), 0);
    EXPECT_EQ(find_last_cpu(::gettid()), cpu_index);
  }).join();
  EXPECT_EQ(find_last_cpu(0), std::nullopt);
}

}  // namespace
}  // namespace shoal
