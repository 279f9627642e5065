#include "storage/log/log_frame.h"

#include <algorithm>

#include "base/common/big_endian.h"
#include "base/common/hash.h"
#include "storage/byte_reader.h"

namespace shoal::storage {
namespace {

constexpr std::string_view kMagic{"SHOALOG\x01", 8};  // The last byte is the format version.
constexpr std::size_t kHeaderFieldCount = 9;
constexpr std::size_t kChecksumOffset = kMagic.size() + kHeaderFieldCount * sizeof(std::uint64_t);
constexpr std::size_t kHeaderBytes = kChecksumOffset + sizeof(std::uint64_t);
constexpr std::uint64_t kMaxFrameBytes = 2 * kMaxLogEntryBytes;

std::string encode_header(const FrameHeader& header, std::uint64_t salt) {
  std::string output;
  output.reserve(kHeaderBytes);
  output += kMagic;
  for (const std::uint64_t field :
       {header.position.segment_id, header.position.offset, header.previous_end.segment_id,
        header.previous_end.offset, header.first_index, header.entry_count, header.metadata_size,
        header.metadata_checksum, header.frame_size}) {
    append_big_endian(output, field);
  }
  append_big_endian(output, hash_bytes(output, salt));
  return output;
}

void append_entry_metadata(std::string& metadata, const LogEntry& entry,
                           std::vector<BlobLocation>& locations) {
  append_big_endian(metadata, entry.term);
  append_big_endian(metadata, entry.kind);
  append_big_endian(metadata, static_cast<std::uint32_t>(entry.command.size()));
  metadata += entry.command.view();
  append_big_endian(metadata, static_cast<std::uint32_t>(entry.payloads.size()));
  for (const Bytes& payload : entry.payloads) {
    locations.push_back({{}, static_cast<std::uint32_t>(payload.size()), compute_checksums(payload.view())});
    append_big_endian(metadata, locations.back().size);
    metadata += locations.back().checksums;
  }
}

// Returns an entry whose payloads are still empty.
LogEntry read_entry_metadata(ByteReader& reader, LogIndex index, std::vector<BlobLocation>& locations) {
  LogEntry entry{.index = index};
  entry.term = reader.read_integer<Term>();
  entry.kind = reader.read_integer<std::uint8_t>();
  entry.command = reader.read_bytes(reader.read_integer<std::uint32_t>());
  const auto payload_count = reader.read_integer<std::uint32_t>();
  while (entry.payloads.size() < payload_count && !reader.has_failed()) {
    const auto size = reader.read_integer<std::uint32_t>();
    locations.push_back({{}, size, std::string(reader.read_view(get_checksums_size(size)))});
    entry.payloads.emplace_back();
  }
  return entry;
}

std::uint64_t place_payloads(Frame& frame) {
  const SegmentPosition start = frame.header.position;
  return assign_positions(frame.locations,
                          {start.segment_id, start.offset + kHeaderBytes + frame.header.metadata_size}) -
         start.offset;
}

Error make_frame_error(const FrameHeader& header, std::string_view problem) {
  return make_error(ErrorCode::kCorruption, "damaged log frame: {}: segment_id={} offset={}", problem,
                    header.position.segment_id, header.position.offset);
}

}  // namespace

std::string_view encode_frame(Frame& frame, std::uint64_t salt, AlignedBuffer& buffer,
                              const FillState& fill) {
  std::string metadata;
  std::vector<std::string_view> contents;
  frame.locations.clear();
  for (const LogEntryPointer& entry : frame.entries) {
    verify_entry_checksum(*entry, ChecksumScope::kWholeEntry);
    append_entry_metadata(metadata, *entry, frame.locations);
    for (const Bytes& payload : entry->payloads) contents.push_back(payload.view());
  }
  FrameHeader& header = frame.header;
  header.entry_count = frame.entries.size();
  header.metadata_size = metadata.size();
  header.metadata_checksum = hash_bytes(metadata);
  header.frame_size = place_payloads(frame);

  const std::span<char> output = buffer.allocate(fill.get_write_size(header.frame_size));
  std::ranges::copy(encode_header(header, salt), output.data());
  std::ranges::copy(metadata, output.data() + kHeaderBytes);
  copy_blobs(frame.locations, contents, output.first(header.frame_size), header.position.offset,
             kHeaderBytes + metadata.size());
  encode_fill(output.subspan(header.frame_size), header.get_end(), salt);
  return {output.data(), output.size()};
}

std::optional<FrameHeader> parse_frame_header(std::string_view input, SegmentPosition position,
                                              std::uint64_t salt) {
  if (input.size() < kHeaderBytes || !input.starts_with(kMagic) ||
      read_big_endian<std::uint64_t>(input, kChecksumOffset) !=
          hash_bytes(input.substr(0, kChecksumOffset), salt)) {
    return std::nullopt;
  }
  const auto get_field = [input](std::size_t index) {
    return read_big_endian<std::uint64_t>(input, kMagic.size() + index * sizeof(std::uint64_t));
  };
  const FrameHeader header{{get_field(0), get_field(1)},
                           {get_field(2), get_field(3)},
                           get_field(4),
                           get_field(5),
                           get_field(6),
                           get_field(7),
                           get_field(8)};
  if (header.position != position || header.frame_size == 0 || header.frame_size > kMaxFrameBytes ||
      header.frame_size % kDiskBlockSize != 0 || header.metadata_size > header.frame_size - kHeaderBytes) {
    return std::nullopt;
  }
  return header;
}

Result<Frame> parse_frame(const Bytes& input, const FrameHeader& header) {
  if (input.size() < header.frame_size) return make_frame_error(header, "truncated");
  const Bytes metadata = input.slice(kHeaderBytes, header.metadata_size);
  if (hash_bytes(metadata.view()) != header.metadata_checksum) {
    return make_frame_error(header, "metadata checksum");
  }

  Frame frame{.header = header};
  std::vector<LogEntry> entries;
  ByteReader reader(metadata);
  while (reader.has_input()) {
    entries.push_back(read_entry_metadata(reader, header.first_index + entries.size(), frame.locations));
  }
  if (reader.has_failed() || entries.size() != header.entry_count ||
      place_payloads(frame) != header.frame_size) {
    return make_frame_error(header, "inconsistent sizes");
  }
  auto location = frame.locations.begin();
  for (LogEntry& entry : entries) {
    for (Bytes& payload : entry.payloads) {
      payload = input.slice(location->position.offset - header.position.offset, location->size);
      if (!verify_blocks(*location++, 0, payload.view())) return make_frame_error(header, "payload checksum");
    }
    frame.entries.push_back(std::make_shared<const LogEntry>(std::move(entry)));
  }
  return frame;
}

}  // namespace shoal::storage
