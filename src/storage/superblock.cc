#include "storage/superblock.h"

#include <algorithm>
#include <array>

#include "base/common/big_endian.h"
#include "base/common/hash.h"
#include "storage/log/segment_files.h"
#include "storage/storage_engine.h"

namespace shoal::storage {
namespace {

constexpr const char* kPath = "superblock";
constexpr const char* kTemporaryPath = "superblock.tmp";
// Versions 2 to 7 only add records and fields, so opening an older directory just raises its version.
constexpr std::uint32_t kFormatVersion = 7;
constexpr std::size_t kCopyBytes = kMaxMetadataBytes + kDiskBlockSize;
constexpr std::size_t kPrefixBytes = 8 + 4;  // Checksum and size of the message.

Status write_copy(File& file, std::size_t copy_index, const pb::Superblock& content) {
  const std::string message = content.SerializeAsString();
  SHOAL_CHECK(kPrefixBytes + message.size() <= kCopyBytes, "superblock size={}", message.size());
  std::string copy;
  append_big_endian(copy, hash_bytes(message));
  append_big_endian(copy, static_cast<std::uint32_t>(message.size()));
  copy += message;
  copy.resize(kCopyBytes);
  SHOAL_TRY(file.write(copy_index * kCopyBytes, copy));
  return file.sync();
}

Result<pb::Superblock> read_copy(File& file, std::size_t copy_index) {
  std::string copy(kCopyBytes, '\0');
  if (const auto read = file.read(copy_index * kCopyBytes, copy); !read)
    return Error{ErrorCode::kIo, read.error().message};
  const std::string message = copy.substr(kPrefixBytes, read_big_endian<std::uint32_t>(copy, 8));
  pb::Superblock content;
  if (hash_bytes(message) != read_big_endian<std::uint64_t>(copy, 0) || !content.ParseFromString(message)) {
    return ErrorCode::kCorruption;
  }
  return content;
}

Status check_no_segments(Disk& disk) {
  const Result<std::vector<std::string>> segment_names = disk.list_directory(kSegmentDirectory);
  if (segment_names.code() == ErrorCode::kNotFound) return {};
  SHOAL_TRY(segment_names);
  if (segment_names->empty()) return {};
  return make_error(ErrorCode::kCorruption, "the file '{}' is missing, but the directory '{}' is not empty",
                    kPath, kSegmentDirectory);
}

Result<OpenedSuperblock> create_superblock(Disk& disk) {
  SHOAL_TRY(check_no_segments(disk));
  OpenedSuperblock superblock;
  superblock.content.set_format_version(kFormatVersion);

  SHOAL_ASSIGN(superblock.file, disk.open_file(kTemporaryPath, {.create = true}));
  SHOAL_TRY(save_superblock(*superblock.file, superblock.content));
  SHOAL_TRY(disk.rename_file(kTemporaryPath, kPath));
  return superblock;
}

struct SuperblockCopy {
  std::size_t index = 0;
  pb::Superblock content;
};

Result<SuperblockCopy> read_newest_copy(File& file) {
  const std::array copies{read_copy(file, 0), read_copy(file, 1)};
  const std::size_t newest =
      !copies[0] || (copies[1] && copies[1]->sequence() > copies[0]->sequence()) ? 1 : 0;
  const Result<pb::Superblock>& content = copies[newest];
  for (const Result<pb::Superblock>& copy : copies) {
    if (!content && copy.code() == ErrorCode::kIo) return copy.error();
  }
  if (!content) return make_error(ErrorCode::kCorruption, "both copies in the file '{}' are damaged", kPath);
  if (content->format_version() == 0 || content->format_version() > kFormatVersion) {
    return make_error(ErrorCode::kUnsupported, "data directory has format_version={}, expected 1 to {}",
                      content->format_version(), kFormatVersion);
  }
  return SuperblockCopy{newest, *content};
}

Result<OpenedSuperblock> load_superblock(std::shared_ptr<File> file) {
  SHOAL_ASSIGN(SuperblockCopy newest, read_newest_copy(*file));
  SHOAL_TRY(file->sync());
  const bool is_upgraded = newest.content.format_version() != kFormatVersion;
  newest.content.set_format_version(kFormatVersion);
  SHOAL_TRY(write_copy(*file, 1 - newest.index, newest.content));
  if (is_upgraded) SHOAL_TRY(write_copy(*file, newest.index, newest.content));
  return OpenedSuperblock{std::move(file), std::move(newest.content)};
}

}  // namespace

Result<pb::Superblock> read_superblock(Disk& disk) {
  const Result<std::shared_ptr<File>> file = disk.open_file(kPath, {});
  if (file.code() == ErrorCode::kNotFound) {
    SHOAL_TRY(check_no_segments(disk));
    return pb::Superblock();
  }
  SHOAL_TRY(file);
  SHOAL_ASSIGN(SuperblockCopy newest, read_newest_copy(**file));
  return std::move(newest.content);
}

Result<OpenedSuperblock> open_superblock(Disk& disk) {
  SHOAL_TRY(disk.create_directory(kSegmentDirectory));
  Result<std::shared_ptr<File>> file = disk.open_file(kPath, {});
  if (!file && file.code() != ErrorCode::kNotFound) return file.error();
  SHOAL_ASSIGN(OpenedSuperblock superblock,
               file ? load_superblock(*std::move(file)) : create_superblock(disk));
  // A previous process may have crashed between changing a directory and syncing it.
  SHOAL_TRY(disk.sync_directory("."));
  SHOAL_TRY(disk.sync_directory(kSegmentDirectory));
  return superblock;
}

Status save_superblock(File& file, const pb::Superblock& content) {
  SHOAL_TRY(write_copy(file, 0, content));
  return write_copy(file, 1, content);
}

std::uint64_t allocate_generation(pb::Superblock& content) {
  content.set_last_allocated_generation(content.last_allocated_generation() + 1);
  content.add_obsolete_generations(content.last_allocated_generation());
  return content.last_allocated_generation();
}

void switch_generation(pb::Superblock& content, std::uint64_t generation_id) {
  if (content.generation() != 0) content.add_obsolete_generations(content.generation());
  content.set_generation(generation_id);
  remove_obsolete_generation(content, generation_id);
}

std::uint64_t get_cleaning_pass_number(const pb::Superblock& content, std::uint64_t generation_id) {
  const auto found = content.cleaning_pass_numbers().find(generation_id);
  return found == content.cleaning_pass_numbers().end() ? 0 : found->second;
}

void remove_obsolete_generation(pb::Superblock& content, std::uint64_t generation_id) {
  auto& ids = *content.mutable_obsolete_generations();
  ids.erase(std::remove(ids.begin(), ids.end(), generation_id), ids.end());
  if (generation_id != content.generation()) content.mutable_cleaning_pass_numbers()->erase(generation_id);
}

}  // namespace shoal::storage
