#include "c_api/buffer_transfer.h"

#include <algorithm>

namespace shoal::c_api {
namespace {

constexpr std::uint64_t kMaxTransferSize = 8 * kChunkSize;

// Transfers end on chunk boundaries, so that a call stays atomic within each chunk.
std::size_t get_transfer_size(std::uint64_t offset, std::size_t remaining_size) {
  return std::min(remaining_size, kMaxTransferSize - offset % kChunkSize);
}

}  // namespace

Task<Result<std::size_t>> read_into_buffer(OpenFile& file, std::uint64_t offset, std::span<char> buffer) {
  std::size_t read_size = 0;
  while (read_size < buffer.size()) {
    const std::size_t length = get_transfer_size(offset + read_size, buffer.size() - read_size);
    SHOAL_CO_ASSIGN(const Bytes content, co_await file.read(offset + read_size, length));
    std::ranges::copy(content.view(), buffer.data() + read_size);
    read_size += content.size();
    if (content.size() < length) break;
  }
  co_return read_size;
}

Task<Status> write_from_buffer(OpenFile& file, std::uint64_t offset, std::string_view content,
                               MonotonicTime call_start_time) {
  while (!content.empty()) {
    const std::size_t length = get_transfer_size(offset, content.size());
    const Bytes part(std::string(content.substr(0, length)));
    SHOAL_CO_ASSIGN(const std::size_t written_size, co_await file.write_part(offset, part, call_start_time));
    if (written_size < length) co_return ErrorCode::kNoSpace;
    offset += length;
    content.remove_prefix(length);
  }
  co_return {};
}

Task<Result<std::size_t>> write_prefix_from_buffer(OpenFile& file, std::uint64_t offset,
                                                   std::string_view content, MonotonicTime call_start_time) {
  std::size_t written_size = 0;
  while (written_size < content.size()) {
    const std::uint64_t position = offset + written_size;
    const Bytes part(std::string(content.substr(written_size, kChunkSize - position % kChunkSize)));
    const Result<std::size_t> length = co_await file.write_part(position, part, call_start_time);
    if (is_space_error(length.code()) && written_size != 0) break;
    SHOAL_CO_TRY(length);
    written_size += *length;
    if (*length < part.size()) break;
  }
  co_return written_size;
}

}  // namespace shoal::c_api
