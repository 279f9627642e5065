// The frames that the parser accepts, re-encoded, must be a prefix of its input, however that is split.
#include <cstdint>

#include "rpc/frame_parser.h"
#include "rpc/send_queue.h"

namespace shoal {
namespace {

void check_round_trip(std::string_view bytes, std::size_t step_size) {
  FrameParser parser;
  SendQueue queue;
  for (std::size_t offset = 0; offset < bytes.size();) {
    std::string_view input = bytes.substr(offset, step_size);
    const Result<std::optional<Frame>> frame = parser.parse_frame(input);
    if (!frame) break;
    offset = input.data() - bytes.data();
    if (!*frame) continue;
    queue.append_frame(**frame);
    SHOAL_CHECK(queue.size() == offset);
  }
  while (!queue.empty()) {
    const std::string_view front = queue.get_front();
    SHOAL_CHECK(bytes.starts_with(front));
    bytes.remove_prefix(front.size());
    queue.remove_front(front.size());
  }
}

}  // namespace
}  // namespace shoal

// The first byte selects the split.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size > 0)
    shoal::check_round_trip({reinterpret_cast<const char*>(data) + 1, size - 1}, 1 + data[0] * data[0]);
  return 0;
}
