// Decides from the lengths and times of one handle's writes when a tail is worth its closing commit.
#pragma once

#include "base/runtime/event_loop.h"
#include "client/data/buffering_mode.h"

namespace shoal {

class BurstDetector {
 public:
  enum class Role : std::uint8_t {
    kClosesTail,
    kKeepsTail,
    kOpensTail,
  };

  BurstDetector(EventLoop& loop, BufferingMode mode) : loop_(loop), mode_(mode) {}

  [[nodiscard]] BufferingMode get_mode() const { return mode_; }
  // The burst ends then, unless another write extends it.
  [[nodiscard]] MonotonicTime get_end_time() const { return end_time_; }
  [[nodiscard]] bool extends_burst(std::size_t length) const;

  // For a write that may be buffered.
  void start_write(std::size_t length, bool is_append);
  // For each part of a write that is not buffered. Only the parts of the last start_write keep or open a
  // tail.
  Role take_role(std::size_t length);
  // Call it once a write or a part of it is buffered or answered.
  void finish_write();

 private:
  EventLoop& loop_;
  BufferingMode mode_;
  MonotonicTime end_time_;
  std::uint64_t write_count_ = 0;
  std::uint64_t burst_length_ = 0;
  // These describe the last start_write.
  std::size_t remaining_length_ = 0;
  Role role_ = Role::kClosesTail;
  bool is_extension_ = false;
};

}  // namespace shoal
