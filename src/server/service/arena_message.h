// A Protocol Buffers message that holds its submessages in an inline buffer, so that parsing a small request
// allocates nothing for them and destroying it does not visit them. A larger message spills to the heap.
// Moving a field into or out of it copies that field.
#pragma once

#include <google/protobuf/arena.h>

#include <array>
#include <cstddef>

namespace shoal {

template <typename Body>
class ArenaMessage {
 public:
  // Not defaulted, so that value initialization does not zero `buffer_`.
  ArenaMessage()
      : arena_(buffer_.data(), buffer_.size()),
        body_(google::protobuf::Arena::CreateMessage<Body>(&arena_)) {}

  Body& operator*() { return *body_; }
  Body* operator->() { return body_; }

 private:
  // Holds the command of a rename.
  static constexpr std::size_t kBufferBytes = 1280;

  alignas(std::max_align_t) std::array<char, kBufferBytes> buffer_;
  google::protobuf::Arena arena_;
  Body* body_;
};

}  // namespace shoal
