#include "rpc/frame_parser.h"

#include "base/common/big_endian.h"
#include "base/common/bulk_memory.h"

namespace shoal {

Result<std::optional<Frame>> FrameParser::parse_frame(std::string_view& input) {
  while (fill_field(input)) {
    SHOAL_TRY(finish_field());
    if (field_ == Field::kHeader) {
      return std::optional(
          Frame{header_.kind, header_.service, header_.call_id, std::exchange(message_, {})});
    }
  }
  return std::optional<Frame>();
}

bool FrameParser::fill_field(std::string_view& input) {
  char* buffer = field_ == Field::kHeader ? header_buffer_.data() : field_buffer_.get();
  const std::size_t size = input.copy(buffer + filled_size_, field_size_ - filled_size_);
  input.remove_prefix(size);
  filled_size_ += size;
  return filled_size_ == field_size_;
}

Status FrameParser::finish_field() {
  switch (field_) {
    case Field::kHeader:
      return finish_header();
    case Field::kPayloadSizes:
      return finish_payload_sizes();
    case Field::kBody:
      message_.body = take_field();
      break;
    case Field::kPayload:
      message_.payloads.push_back(take_field());
      break;
  }
  start_next_payload();
  return {};
}

Status FrameParser::finish_header() {
  SHOAL_ASSIGN(header_, decode_frame_header({header_buffer_.data(), header_buffer_.size()}));
  start_field(Field::kPayloadSizes, header_.payload_count * kPayloadSizeWidth);
  return {};
}

Status FrameParser::finish_payload_sizes() {
  payload_sizes_ = take_field();
  std::uint64_t message_size = header_.body_size;
  for (std::size_t offset = 0; offset < payload_sizes_.size(); offset += kPayloadSizeWidth) {
    message_size += read_big_endian<std::uint32_t>(payload_sizes_.view(), offset);
  }
  SHOAL_TRY(check_message_limits(message_size, header_.payload_count));
  message_.payloads.reserve(header_.payload_count);
  start_field(Field::kBody, header_.body_size);
  return {};
}

void FrameParser::start_field(Field field, std::size_t size) {
  field_ = field;
  field_size_ = size;
  filled_size_ = 0;
  if (field != Field::kHeader && size > 0) field_buffer_ = allocate_buffer(size);
}

void FrameParser::start_next_payload() {
  const std::size_t index = message_.payloads.size();
  if (index < header_.payload_count) {
    start_field(Field::kPayload,
                read_big_endian<std::uint32_t>(payload_sizes_.view(), index * kPayloadSizeWidth));
  } else {
    payload_sizes_ = {};
    start_field(Field::kHeader, kFrameHeaderSize);
  }
}

Bytes FrameParser::take_field() {
  if (field_size_ == 0) return {};
  const std::string_view view(field_buffer_.get(), field_size_);
  return {std::move(field_buffer_), view};
}

}  // namespace shoal
