#include <rapidcheck.h>

#include "base/common/big_endian.h"
#include "rpc/frame_parser.h"
#include "rpc/send_queue.h"
#include "support/result_matchers.h"

namespace shoal {
namespace {

using namespace std::string_literals;

std::string encode_frames(const std::vector<Frame>& frames, std::size_t step_size = SIZE_MAX) {
  SendQueue queue;
  for (const Frame& frame : frames) queue.append_frame(frame);
  std::string bytes;
  while (!queue.empty()) {
    const std::string_view front = queue.get_front().substr(0, step_size);
    bytes += front;
    queue.remove_front(front.size());
  }
  return bytes;
}

Result<std::vector<Frame>> parse_frames(std::string_view bytes, std::size_t step_size = SIZE_MAX) {
  FrameParser parser;
  std::vector<Frame> frames;
  while (!bytes.empty()) {
    std::string_view input = bytes.substr(0, step_size);
    const std::size_t input_size = input.size();
    SHOAL_ASSIGN(std::optional<Frame> frame, parser.parse_frame(input));
    if (frame) frames.push_back(*std::move(frame));
    bytes.remove_prefix(input_size - input.size());
  }
  return frames;
}

// Returns a header and the given payload sizes, with no body.
std::string make_prefix(std::uint32_t body_size, std::uint32_t payload_count,
                        const std::vector<std::uint32_t>& sizes = {}) {
  std::string bytes = encode_frames({{.kind = FrameKind::kRequest}}).substr(0, 12);
  append_big_endian(bytes, body_size);
  append_big_endian(bytes, payload_count);
  for (const std::uint32_t size : sizes) append_big_endian(bytes, size);
  return bytes;
}

Bytes generate_field() {
  std::string content = *rc::gen::arbitrary<std::string>();
  if (*rc::gen::inRange(0, 8) == 0) content.insert(0, *rc::gen::inRange<std::size_t>(0, 40000), 'x');
  return Bytes(std::move(content));
}

TEST(FrameTest, MatchesTheDocumentedEncoding) {
  const Frame frame{
      FrameKind::kRequest, Service::kConfig, 0x0102030405060708, {Bytes("body"), {Bytes("ab"), {}}}};
  EXPECT_EQ(encode_frames({frame}),
            "\7\1\3\0"
            "\1\2\3\4\5\6\7\x08"
            "\0\0\0\4"
            "\0\0\0\2"
            "\0\0\0\2"
            "\0\0\0\0"
            "bodyab"s);
}

TEST(FrameTest, RoundTripsAtAnySplit) {
  EXPECT_TRUE(rc::check([] {
    std::vector<Frame> frames(*rc::gen::inRange(1, 8));
    for (Frame& frame : frames) {
      frame = {static_cast<FrameKind>(*rc::gen::inRange(1, 6)),
               Service::kSet,
               *rc::gen::arbitrary<std::uint64_t>(),
               {.body = generate_field()}};
      std::generate_n(std::back_inserter(frame.message.payloads), *rc::gen::inRange(0, 4), generate_field);
    }
    const auto step_sizes = rc::gen::element<std::size_t>(1, 7, 20, 4096, SIZE_MAX);
    const std::vector<Frame> parsed = *parse_frames(encode_frames(frames, *step_sizes), *step_sizes);
    RC_ASSERT(std::ranges::equal(frames, parsed, [](const Frame& left, const Frame& right) {
      return std::tie(left.kind, left.service, left.call_id, left.message.body, left.message.payloads) ==
             std::tie(right.kind, right.service, right.call_id, right.message.body, right.message.payloads);
    }));
  }));
}

TEST(FrameTest, RejectsUnknownVersionsKindsAndFlags) {
  const auto parse_with_byte = [](std::size_t index, char value) {
    std::string bytes = make_prefix(0, 0);
    bytes[index] = value;
    return parse_frames(bytes);
  };
  EXPECT_THAT(parse_with_byte(0, 1), IsError(ErrorCode::kUnsupported, "wire version 1"));
  EXPECT_THAT(parse_with_byte(1, 0), IsError(ErrorCode::kInvalidArgument, "kind=0"));
  EXPECT_THAT(parse_with_byte(1, 7), IsError(ErrorCode::kInvalidArgument, "kind=7"));
  EXPECT_THAT(parse_with_byte(3, 1), IsError(ErrorCode::kInvalidArgument, "flags=1"));
}

TEST(FrameTest, RejectsOversizedFramesBeforeTheirContent) {
  EXPECT_THAT(parse_frames(make_prefix(kMaxMessageSize, 0)), IsOk());
  EXPECT_THAT(parse_frames(make_prefix(0, kMaxPayloadCount)), IsOk());
  for (const std::string& prefix :
       {make_prefix(kMaxMessageSize + 1, 0), make_prefix(0, kMaxPayloadCount + 1),
        make_prefix(1, 1, {kMaxMessageSize}), make_prefix(0, 2, {UINT32_MAX, 1})}) {
    EXPECT_THAT(parse_frames(prefix), IsError(ErrorCode::kInvalidArgument, "message too large"));
  }
}

}  // namespace
}  // namespace shoal
