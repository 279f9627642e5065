// The encoded frames that a connection has not yet encrypted. Performs no I/O.
// Small fields are copied together, so that many frames share a TLS record. Large ones are not copied.
// An empty queue holds no memory.
#pragma once

#include <list>
#include <string>
#include <string_view>

#include "rpc/frame.h"

namespace shoal {

class SendQueue {
 public:
  void append_frame(const Frame& frame);

  // Returns the next contiguous bytes, which are empty only if the queue is.
  [[nodiscard]] std::string_view get_front() const;
  // Requires size <= get_front().size().
  void remove_front(std::size_t size);

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }

 private:
  void append_field(const Bytes& field);
  void seal_tail();

  // The content is `chunks_` followed by `tail_`.
  std::list<Bytes> chunks_;
  std::string tail_;
  std::size_t size_ = 0;
};

}  // namespace shoal
