#include "tools/bench/file_set.h"

#include <fmt/compile.h>

#include <charconv>
#include <cmath>

#include "base/common/hash.h"

namespace shoal::bench {
namespace {

// The independent values that are derived from one file key.
enum class KeyPurpose : std::uint8_t { kDirectory, kTemporaryName, kContent, kSize };

std::uint64_t derive_key_for(KeyPurpose purpose, std::uint64_t file_key) {
  return derive_key(file_key, static_cast<std::uint64_t>(purpose));
}

// Interpolates logarithmically between the quantiles. The median is 2.2 KiB, and the mean 28 KiB.
std::uint64_t choose_mixed_size(std::uint64_t key) {
  struct Quantile {
    double fraction;
    double size;
  };
  static constexpr auto kQuantiles = std::to_array<Quantile>(
      {{0, 128}, {0.6, 4 * kKiB}, {0.9, 32 * kKiB}, {0.99, 256 * kKiB}, {1, 4 * kMiB}});
  const double fraction = to_unit_interval(key);
  const Quantile* upper = std::ranges::upper_bound(kQuantiles, fraction, {}, &Quantile::fraction);
  const Quantile* lower = std::prev(upper);
  const double exponent = (fraction - lower->fraction) / (upper->fraction - lower->fraction);
  return static_cast<std::uint64_t>(lower->size * std::pow(upper->size / lower->size, exponent));
}

}  // namespace

std::string make_temporary_name(TemporaryNamePattern pattern, std::string_view final_name,
                                std::uint64_t key) {
  using enum TemporaryNamePattern;
  switch (pattern) {
    case kNone:
      break;
    case kSuffix:
      return fmt::format(FMT_COMPILE("{}.tmp"), final_name);
    case kHidden:
      return fmt::format(FMT_COMPILE(".{}.{:06x}"), final_name, key >> 40);
    case kRandom:
      return fmt::format(FMT_COMPILE("tmp{:016x}"), key);
    case kAll:
      return make_temporary_name(std::array{kSuffix, kHidden, kRandom}[key % 3], final_name, key);
  }
  return {};
}

FileSet::FileSet(FileSetOptions options)
    : options_(std::move(options)),
      key_(hash_bytes(options_.name, options_.seed)),
      directory_distribution_(options_.directory_count, options_.zipf_exponent),
      directories_(options_.directory_count),
      input_directories_(options_.has_inputs ? options_.directory_count : 0),
      file_counts_(options_.directory_count),
      writers_(options_.writer_count) {}

std::vector<std::string> FileSet::get_directory_names(std::size_t directory_index) const {
  std::vector<std::string> names = {fmt::format("{}-{}", options_.name, directory_index)};
  const std::size_t depth = options_.depth + directory_index % options_.depth_count;
  for (std::size_t level = kMinDepth + 1; level <= depth; ++level) {
    names.push_back(fmt::format("level-{}", level));
  }
  return names;
}

const Directory& FileSet::get_directory(std::size_t directory_index) const {
  return directories_[directory_index];
}

void FileSet::set_directory(std::size_t directory_index, Directory directory) {
  directories_[directory_index] = std::move(directory);
}

const Directory& FileSet::get_input_directory(std::size_t directory_index) const {
  return input_directories_[directory_index];
}

void FileSet::set_input_directory(std::size_t directory_index, Directory directory) {
  input_directories_[directory_index] = std::move(directory);
}

std::size_t FileSet::choose_directory(std::uint64_t key) const {
  return directory_distribution_.get_rank(key);
}

GeneratedFile FileSet::describe_file(FileId file_id) const {
  const std::uint64_t key = get_file_key(file_id);
  GeneratedFile file{.directory = &directories_[get_directory_index(file_id)],
                     .name = get_name(file_id),
                     .content = {derive_key_for(KeyPurpose::kContent, key), options_.file_size},
                     .is_directory = options_.has_directory_entries};
  if (options_.has_mixed_sizes) file.content.size = choose_mixed_size(derive_key_for(KeyPurpose::kSize, key));
  file.temporary_name = make_temporary_name(options_.temporary_name_pattern, file.name,
                                            derive_key_for(KeyPurpose::kTemporaryName, key));
  return file;
}

std::size_t FileSet::get_directory_index(FileId file_id) const {
  return choose_directory(derive_key_for(KeyPurpose::kDirectory, get_file_key(file_id)));
}

Expectation FileSet::get_expectation(FileId file_id) const {
  if (file_id.writer_index >= writers_.size()) return Expectation::kMissing;
  // A writer marks a file unknown before it advances its range, so the range is read first.
  const SequenceRange range = get_range(file_id.writer_index);
  if (has_unknown_files_) {
    const std::scoped_lock lock(unknown_files_mutex_);
    if (unknown_file_ids_.contains(file_id)) return Expectation::kUnknown;
  }
  const bool is_in_range = file_id.sequence >= range.begin && file_id.sequence < range.end;
  return is_in_range ? Expectation::kPresent : Expectation::kMissing;
}

std::optional<FileId> FileSet::parse_name(std::string_view name) const {
  FileId file_id;
  const char* const separator = std::from_chars(name.begin(), name.end(), file_id.writer_index).ptr;
  if (separator == name.end()) return std::nullopt;
  std::from_chars(separator + 1, name.end(), file_id.sequence);
  return get_name(file_id) == name ? std::optional(file_id) : std::nullopt;
}

FileId FileSet::get_initial_file_id(std::uint64_t index) const {
  return {static_cast<std::uint32_t>(index % writers_.size()),
          static_cast<std::uint32_t>(index / writers_.size())};
}

SequenceRange FileSet::get_range(std::size_t writer_index) const {
  return {writers_[writer_index].begin, writers_[writer_index].end};
}

void FileSet::set_range(std::size_t writer_index, SequenceRange range) {
  writers_[writer_index].begin = range.begin;
  writers_[writer_index].end = range.end;
}

FileId FileSet::get_next_file_id(std::size_t writer_index) const {
  return {static_cast<std::uint32_t>(writer_index), writers_[writer_index].end};
}

void FileSet::record_creation(FileId file_id, const Status& status) {
  if (!status) mark_unknown(file_id);
  writers_[file_id.writer_index].end = file_id.sequence + 1;
}

void FileSet::record_removal(FileId file_id, const Status& status) {
  if (!status) mark_unknown(file_id);
  writers_[file_id.writer_index].begin = file_id.sequence + 1;
}

void FileSet::mark_unknown(FileId file_id) {
  const std::scoped_lock lock(unknown_files_mutex_);
  unknown_file_ids_.insert(file_id);
  has_unknown_files_ = true;
}

std::set<FileId> FileSet::get_unknown_file_ids() const {
  const std::scoped_lock lock(unknown_files_mutex_);
  return unknown_file_ids_;
}

void FileSet::count_files() {
  std::ranges::fill(file_counts_, 0);
  for (std::uint32_t writer_index = 0; writer_index < writers_.size(); ++writer_index) {
    const SequenceRange range = get_range(writer_index);
    for (FileId file_id{writer_index, range.begin}; file_id.sequence < range.end; ++file_id.sequence) {
      if (get_expectation(file_id) == Expectation::kPresent) ++file_counts_[get_directory_index(file_id)];
    }
  }
}

std::uint64_t FileSet::get_file_count(std::size_t directory_index) const {
  return file_counts_[directory_index];
}

std::uint64_t FileSet::get_file_key(FileId file_id) const {
  return derive_key(key_, std::uint64_t{file_id.writer_index} << 32 | file_id.sequence);
}

std::string FileSet::get_name(FileId file_id) const {
  const std::uint64_t suffix = options_.is_shared ? options_.seed : get_file_key(file_id) >> 32;
  return fmt::format(FMT_COMPILE("{}-{}-{:08x}"), file_id.writer_index, file_id.sequence, suffix);
}

}  // namespace shoal::bench
