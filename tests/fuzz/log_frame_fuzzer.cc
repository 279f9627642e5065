// The input is the metadata of a log frame whose checksums are valid, so that it reaches the entry parser.
// A frame that is accepted must encode to the same metadata.
#include <cstdint>

#include "base/common/hash.h"
#include "storage/log/log_frame.h"

namespace shoal::storage {
namespace {

constexpr std::uint64_t kSalt = 1;
constexpr std::size_t kHeaderBytes = 88;

void check_frame(std::uint8_t entry_count, std::uint8_t block_count, std::string_view metadata) {
  static_cast<void>(parse_frame_header(metadata, {}, kSalt));
  const FrameHeader header{
      .entry_count = entry_count,
      .metadata_size = metadata.size(),
      .metadata_checksum = hash_bytes(metadata),
      .frame_size = align_up(kHeaderBytes + metadata.size()) + block_count * kDiskBlockSize};
  std::string content = std::string(kHeaderBytes, '\0').append(metadata);
  content.resize(header.frame_size);
  Result<Frame> frame = parse_frame(Bytes(std::move(content)), header);
  if (!frame) return;
  AlignedBuffer buffer;
  const std::string_view encoded = encode_frame(*frame, kSalt, buffer);
  SHOAL_CHECK(encoded.substr(kHeaderBytes, metadata.size()) == metadata);
  SHOAL_CHECK(parse_frame_header(encoded, {}, kSalt).has_value());
}

}  // namespace
}  // namespace shoal::storage

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size >= 2)
    shoal::storage::check_frame(data[0], data[1], {reinterpret_cast<const char*>(data) + 2, size - 2});
  return 0;
}
