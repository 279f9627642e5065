#include "tools/bench/run_record.h"

#include <nlohmann/json.hpp>

#include "base/runtime/whole_file.h"

namespace shoal::bench {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FileSetOptions, name, seed, writer_count, directory_count,
                                                zipf_exponent, file_size, temporary_name_pattern,
                                                initial_file_count, has_directory_entries, depth, depth_count,
                                                has_mixed_sizes, has_inputs, is_shared)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FileId, writer_index, sequence)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SequenceRange, begin, end)

namespace {

constexpr int kFormatVersion = 2;
constexpr std::size_t kMaxRecordSize = 64 * kMiB;
constexpr std::size_t kMaxFileSetCount = 8;

nlohmann::json encode_file_set(const FileSet& files) {
  std::vector<SequenceRange> ranges(files.get_options().writer_count);
  for (std::size_t index = 0; index < ranges.size(); ++index) ranges[index] = files.get_range(index);
  return {
      {"options", files.get_options()}, {"ranges", ranges}, {"unknown_files", files.get_unknown_file_ids()}};
}

// Returns the options that determine the files' final names and content.
nlohmann::json encode_file_options(const std::deque<FileSet>& file_sets) {
  nlohmann::json encoded;
  for (const FileSet& files : file_sets)
    encoded.emplace_back(files.get_options()).erase("temporary_name_pattern");
  return encoded;
}

Status validate_options(const FileSetOptions& options, std::size_t range_count) {
  SHOAL_TRY(validate_name(options.name));
  if (options.writer_count != range_count || range_count == 0 || range_count > kMaxClientCount ||
      options.directory_count == 0 || options.directory_count > kMaxDirectoryCount ||
      options.zipf_exponent < 0 || options.zipf_exponent > kMaxZipfExponent || options.depth < kMinDepth ||
      options.depth > kMaxDepth || options.depth_count == 0 || options.depth_count > kMaxDepth) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "value out of range: writer_count={} range_count={} directory_count={} zipf_exponent={} depth={} "
        "depth_count={}",
        options.writer_count, range_count, options.directory_count, options.zipf_exponent, options.depth,
        options.depth_count);
  }
  return {};
}

Status decode_file_set(const nlohmann::json& encoded, std::deque<FileSet>& file_sets) {
  const auto options = encoded.at("options").get<FileSetOptions>();
  const auto ranges = encoded.at("ranges").get<std::vector<SequenceRange>>();
  SHOAL_TRY(validate_options(options, ranges.size()));
  FileSet& files = file_sets.emplace_back(options);
  for (std::size_t index = 0; index < ranges.size(); ++index) files.set_range(index, ranges[index]);
  for (const FileId file_id : encoded.at("unknown_files").get<std::vector<FileId>>())
    files.mark_unknown(file_id);
  return {};
}

Result<std::string> decode_record(const std::string& text, std::deque<FileSet>& file_sets) try {
  const nlohmann::json record = nlohmann::json::parse(text);
  if (const int version = record.at("format_version"); version != kFormatVersion) {
    return make_error(ErrorCode::kUnsupported, "format_version={} expected={}", version, kFormatVersion);
  }
  const nlohmann::json& encoded_sets = record.at("file_sets");
  if (encoded_sets.empty() || encoded_sets.size() > kMaxFileSetCount) {
    return make_error(ErrorCode::kInvalidArgument, "file_sets has {} items, expected 1 to {}",
                      encoded_sets.size(), kMaxFileSetCount);
  }
  for (const nlohmann::json& encoded : encoded_sets) SHOAL_TRY(decode_file_set(encoded, file_sets));
  auto run_directory_name = record.at("directory").get<std::string>();
  SHOAL_TRY(validate_name(run_directory_name));
  return run_directory_name;
} catch (const nlohmann::json::exception& error) {
  return Error{ErrorCode::kInvalidArgument, error.what()};
}

}  // namespace

Status save_run_record(const std::filesystem::path& path, const std::string& run_directory_name,
                       const std::deque<FileSet>& file_sets) {
  nlohmann::json record = {{"format_version", kFormatVersion}, {"directory", run_directory_name}};
  for (const FileSet& files : file_sets) record["file_sets"].push_back(encode_file_set(files));
  return write_whole_file(path, record.dump() + "\n");
}

Result<std::string> load_run_record(const std::filesystem::path& path, std::deque<FileSet>& file_sets) {
  SHOAL_ASSIGN(const std::string text, read_whole_file(path, kMaxRecordSize));
  Result<std::string> name = decode_record(text, file_sets);
  if (name) return name;
  return make_error(name.code(), "{} is not a benchmark record: {}", path.string(), name.error().to_string());
}

Result<std::string> resume_run_record(const std::filesystem::path& path, std::deque<FileSet>& file_sets) {
  std::deque<FileSet> recorded_sets;
  SHOAL_ASSIGN(std::string run_directory_name, load_run_record(path, recorded_sets));
  const nlohmann::json recorded_options = encode_file_options(recorded_sets);
  if (const nlohmann::json options = encode_file_options(file_sets); options != recorded_options) {
    return make_error(ErrorCode::kInvalidArgument, "cannot resume {}: options={} recorded_options={}",
                      path.string(), options.dump(), recorded_options.dump());
  }
  for (std::size_t index = 0; index < file_sets.size(); ++index) {
    const FileSet& recorded = recorded_sets[index];
    for (std::size_t writer_index = 0; writer_index < recorded.get_options().writer_count; ++writer_index) {
      file_sets[index].set_range(writer_index, recorded.get_range(writer_index));
    }
    for (const FileId file_id : recorded.get_unknown_file_ids()) file_sets[index].mark_unknown(file_id);
  }
  return run_directory_name;
}

}  // namespace shoal::bench
