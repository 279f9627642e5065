// Turns a byte stream, split at any points, into frames. Performs no I/O.
// Limits are checked before memory is allocated, and nothing is held between frames. The body and each
// payload get their own allocation, so that retaining one of them retains nothing else.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string_view>

#include "rpc/frame.h"

namespace shoal {

class FrameParser {
 public:
  // Advances `input` to the end of the next frame and returns that frame, or exhausts `input` and returns
  // nothing. The parser must not be used after an error.
  Result<std::optional<Frame>> parse_frame(std::string_view& input);
  [[nodiscard]] bool is_within_message() const { return field_ != Field::kHeader; }

 private:
  enum class Field : std::uint8_t { kHeader, kPayloadSizes, kBody, kPayload };

  bool fill_field(std::string_view& input);
  Status finish_field();
  Status finish_header();
  Status finish_payload_sizes();
  void start_field(Field field, std::size_t size);
  void start_next_payload();
  Bytes take_field();

  Field field_ = Field::kHeader;
  std::size_t field_size_ = kFrameHeaderSize;
  std::size_t filled_size_ = 0;
  std::array<char, kFrameHeaderSize> header_buffer_{};
  std::shared_ptr<char[]> field_buffer_;  // Of every field but the header.
  FrameHeader header_;
  Bytes payload_sizes_;
  Message message_;
};

}  // namespace shoal
