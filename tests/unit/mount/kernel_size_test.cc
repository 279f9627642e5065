#include "mount/page_cache/kernel_size.h"

#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <memory>
#include <random>
#include <vector>

namespace shoal {
namespace {

// Few sizes, so that the values of different effects often coincide.
constexpr std::uint64_t kSizeCount = 12;
constexpr std::uint64_t kMaxWriteLength = 3;

// Runs the kernel's threads and the mount's handlers in a random order, and checks KernelSize after each
// step.
class KernelModel {
 public:
  explicit KernelModel(unsigned seed) : random_(seed) {}

  void run_random_steps(int step_count) {
    for (int index = 0; index < step_count && !testing::Test::HasFailure(); ++index) {
      if (threads_.empty() || (threads_.size() < 5 && draw_number(4) == 0)) start_random_thread();
      run_random_step();
    }
  }

  // Makes the steps of the mount's passes without concurrent calls, which must leave no doubt.
  void verify_convergence() {
    run_until_idle();
    for (const auto start :
         {&KernelModel::start_barrier, &KernelModel::start_raise, &KernelModel::start_shrink,
          &KernelModel::start_observation, &KernelModel::start_barrier}) {
      (this->*start)();
      run_until_idle();
    }
    EXPECT_TRUE(tracker_.is_exact());
    EXPECT_FALSE(tracker_.needs_barrier());
    EXPECT_EQ(tracker_.get_truncation_offset(), KernelSize::kNoLimit);
  }

 private:
  // Returns false, and has no effect, if the thread is blocked.
  using Step = std::function<bool()>;

  struct Thread {
    pid_t id = 0;
    std::deque<Step> steps = {};
    std::uint64_t size = 0;
    std::uint64_t attribute_version = 0;
    KernelSize::ExtensionReply reply = {};
    std::optional<std::uint64_t> truncation_offset = std::nullopt;  // While it may truncate the pages.
    bool is_applying_reply = false;
    bool is_cancelled = false;
  };

  std::uint64_t draw_number(std::uint64_t count) { return random_() % count; }

  Thread& add_thread() {
    // Callers outside the mount's PID namespace have id 0.
    threads_.push_back(std::make_unique<Thread>(Thread{.id = draw_number(3) == 0 ? 0 : ++last_thread_id_}));
    return *threads_.back();
  }

  static void add_step(Thread& thread, std::function<void()> action) {
    thread.steps.emplace_back([&thread, action = std::move(action)] {
      if (!thread.is_cancelled) action();
      return true;
    });
  }

  void add_lock_step(Thread& thread) {
    thread.steps.emplace_back([this] { return !std::exchange(is_locked_, true); });
  }

  void add_unlock_step(Thread& thread) {
    add_step(thread, [&] { is_locked_ = thread.is_applying_reply = false; });
  }

  void set_inode_size(std::uint64_t size) {
    inode_size_ = size;
    ++attribute_version_;
  }

  void start_write() {
    Thread& thread = add_thread();
    KernelSize::ExtensionReply& reply = thread.reply;
    const bool is_append = draw_number(2) == 0;
    const bool is_asynchronous = draw_number(3) == 0;
    const auto skips_raise = std::make_shared<bool>();
    add_lock_step(thread);
    add_step(thread, [&, is_append] { reply.end = is_append ? inode_size_ : draw_number(kSizeCount); });
    const std::uint64_t part_count = is_asynchronous ? 1 : 1 + draw_number(2);
    for (std::uint64_t part_index = 0; part_index < part_count; ++part_index) {
      add_step(thread, [&, is_asynchronous, skips_raise] {
        reply = {
            .thread_id = thread.id, .offset = reply.end, .end = reply.end + 1 + draw_number(kMaxWriteLength)};
        *skips_raise = is_asynchronous && reply.end <= inode_size_;
        thread.is_applying_reply = false;
      });
      add_step(thread, [&, is_append] {
        reply.may_continue_append = tracker_.may_have_been_read(reply.offset);
        EXPECT_TRUE(reply.may_continue_append || !is_append) << "offset=" << reply.offset;
        reply.arrival_sequence = tracker_.get_sequence();
        reply.is_certain = tracker_.record_write_request(reply.offset, reply.end);
      });
      add_step(thread, [&, is_append] {
        const std::uint64_t target = tracker_.get_target();
        tracker_.set_target(is_append ? target + reply.end - reply.offset : std::max(target, reply.end));
      });
      add_step(thread, [&] {
        tracker_.record_extension_reply(reply);
        thread.is_applying_reply = true;
      });
    }
    add_step(thread,
             [&, skips_raise] { set_inode_size(std::max(inode_size_, *skips_raise ? 0 : reply.end)); });
    add_unlock_step(thread);
    if (draw_number(2) == 0) add_step(thread, [&] { tracker_.confirm_thread(thread.id); });
  }

  void start_setattr() {
    Thread& thread = add_thread();
    add_lock_step(thread);
    const bool is_truncation = draw_number(2) == 0;
    add_step(thread, [&, is_truncation] {
      thread.size = inode_size_;
      is_size_unstable_ = is_truncation;
    });
    add_step(thread, [&] {
      EXPECT_TRUE(tracker_.may_have_been_read(thread.size)) << "size=" << thread.size;
      tracker_.confirm_callers();
    });
    if (is_truncation) add_step(thread, [&] { tracker_.set_target(draw_number(kSizeCount)); });
    add_step(thread, [&] {
      thread.size = tracker_.get_target();
      tracker_.record_assignment_reply(thread.id, is_size_unstable_);
      thread.is_applying_reply = true;
    });
    add_step(thread, [&] {
      if (inode_size_ != thread.size) thread.truncation_offset = thread.size;
      set_inode_size(thread.size);
    });
    if (draw_number(2) == 0) add_step(thread, [&] { tracker_.confirm_sleeping_thread(thread.id); });
    add_step(thread, [&] {
      thread.truncation_offset.reset();
      is_size_unstable_ = false;
    });
    add_unlock_step(thread);
  }

  void start_raise() {
    Thread& thread = add_thread();
    thread.size = tracker_.get_target();
    tracker_.start_raise();
    add_step(thread, [&] {
      if (thread.size > inode_size_) set_inode_size(thread.size);
    });
    add_step(thread, [&] { tracker_.finish_raise(thread.size); });
  }

  void start_getattr(bool is_shrink) {
    Thread& thread = add_thread();
    thread.attribute_version = attribute_version_;
    add_step(thread, [&, is_shrink] {
      thread.size = tracker_.get_target();
      thread.is_cancelled = !(is_shrink ? tracker_.may_start_shrink() : tracker_.is_exact());
      if (thread.is_cancelled) ++attribute_version_;
      if (is_shrink && !thread.is_cancelled) tracker_.start_shrink();
    });
    add_step(thread, [&, is_shrink] {
      if (thread.attribute_version != attribute_version_ || is_size_unstable_) return;
      EXPECT_TRUE(is_shrink ? thread.size <= inode_size_ : thread.size == inode_size_);
      if (thread.size != inode_size_) thread.truncation_offset = thread.size;
      set_inode_size(thread.size);
    });
    add_step(thread, [&] { thread.truncation_offset.reset(); });
    if (is_shrink) add_step(thread, [&] { tracker_.finish_shrink(); });
  }

  void start_shrink() { start_getattr(/*is_shrink=*/true); }
  void start_stat() { start_getattr(/*is_shrink=*/false); }

  void start_observation() {
    Thread& thread = add_thread();
    const int number = ++observation_count_;
    const auto first_size = std::make_shared<std::uint64_t>();
    tracker_.start_observation();
    add_step(thread, [&, first_size] { *first_size = inode_size_; });
    add_step(thread, [&] { thread.size = inode_size_; });
    add_step(thread, [&, number, first_size] {
      if (number != observation_count_) return;
      tracker_.record_intermediate_size(*first_size);
      tracker_.finish_observation(thread.size);
    });
  }

  void start_barrier() {
    Thread& thread = add_thread();
    const int number = ++barrier_count_;
    tracker_.start_barrier();
    add_lock_step(thread);
    add_unlock_step(thread);
    add_step(thread, [&, number] {
      if (number == barrier_count_) tracker_.finish_barrier();
    });
  }

  void start_remote_change() {
    add_step(add_thread(), [&] { tracker_.set_target(draw_number(kSizeCount)); });
  }

  void start_invalidation() {
    add_step(add_thread(), [&] {
      ++attribute_version_;
      tracker_.record_invalidation();
    });
  }

  void start_thread_check() {
    add_step(add_thread(), [&] {
      const Thread& checked = *threads_[draw_number(threads_.size())];
      if (!checked.is_applying_reply) tracker_.confirm_idle_thread(checked.id);
    });
  }

  void start_random_thread() {
    static constexpr std::array kStarts{
        &KernelModel::start_write,         &KernelModel::start_write,       &KernelModel::start_setattr,
        &KernelModel::start_raise,         &KernelModel::start_shrink,      &KernelModel::start_stat,
        &KernelModel::start_observation,   &KernelModel::start_barrier,     &KernelModel::start_thread_check,
        &KernelModel::start_remote_change, &KernelModel::start_invalidation};
    (this->*kStarts[draw_number(kStarts.size())])();
  }

  void run_random_step() {
    // The greater index makes the oldest threads stall.
    const std::size_t index = std::max(draw_number(threads_.size()), draw_number(threads_.size()));
    std::deque<Step>& steps = threads_[index]->steps;
    if (steps.front()()) steps.pop_front();
    if (steps.empty()) threads_.erase(threads_.begin() + static_cast<std::ptrdiff_t>(index));
    EXPECT_LE(tracker_.get_min(), inode_size_);
    EXPECT_GE(tracker_.get_max(), inode_size_);
    for (const std::unique_ptr<Thread>& thread : threads_)
      EXPECT_LE(tracker_.get_truncation_offset(), thread->truncation_offset.value_or(KernelSize::kNoLimit));
  }

  void run_until_idle() {
    while (!threads_.empty() && !testing::Test::HasFailure()) run_random_step();
  }

  std::minstd_rand random_;
  KernelSize tracker_{0};
  std::uint64_t inode_size_ = 0;
  std::uint64_t attribute_version_ = 0;
  bool is_locked_ = false;
  bool is_size_unstable_ = false;
  std::vector<std::unique_ptr<Thread>> threads_;
  pid_t last_thread_id_ = 0;
  int observation_count_ = 0;
  int barrier_count_ = 0;
};

void write_and_reply(KernelSize& size, pid_t thread_id, std::uint64_t offset, std::uint64_t end) {
  const KernelSize::Sequence arrival_sequence = size.get_sequence();
  const bool is_certain = size.record_write_request(offset, end);
  size.set_target(std::max(size.get_target(), end));
  size.record_extension_reply({thread_id, offset, end, arrival_sequence, is_certain});
}

TEST(KernelSizeTest, TheBoundsHoldInRandomInterleavings) {
  for (unsigned seed = 1; seed <= 20'000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    KernelModel model(seed);
    model.run_random_steps(static_cast<int>(seed % 400));
    if (!HasFailure()) model.verify_convergence();
  }
}

TEST(KernelSizeTest, LocalAppendsNeedNoRaiseShrinkOrBarrier) {
  KernelSize size(0);
  for (std::uint64_t offset = 0; offset < 30; offset += 10) {
    write_and_reply(size, /*thread_id=*/0, offset, offset + 10);
    EXPECT_FALSE(size.needs_barrier());
    EXPECT_FALSE(size.may_be_greater());
    EXPECT_FALSE(size.may_have_been_read(offset));
  }
  size.confirm_no_writers();
  EXPECT_TRUE(size.is_exact());
}

TEST(KernelSizeTest, AnObservationOfItsEndProvesAnOvertakenExtension) {
  KernelSize size(10);
  write_and_reply(size, /*thread_id=*/0, 10, 20);
  size.set_target(5);
  for (const std::uint64_t first_size : {10, 20}) {
    EXPECT_TRUE(size.may_be_greater());
    size.start_observation();
    size.start_shrink();
    size.record_intermediate_size(first_size);
    size.finish_observation(5);
    size.finish_shrink();
  }
  EXPECT_TRUE(size.is_exact());
}

TEST(KernelSizeTest, ARaiseProvesNothingWhileAnAssignmentIsPending) {
  KernelSize size(3);
  size.record_assignment_reply(/*thread_id=*/7, /*is_truncation=*/false);
  size.set_target(6);
  size.start_raise();
  size.finish_raise(6);
  EXPECT_EQ(size.get_min(), 3);
  EXPECT_FALSE(size.needs_raise());
  size.confirm_thread(7);
  EXPECT_TRUE(size.needs_raise());
}

}  // namespace
}  // namespace shoal
