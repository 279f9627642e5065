// The expected state of a group of directories. Each writer creates its files in sequence, and removes them
// in the same order. A file's directory, names and content are functions of the seed and its FileId, so the
// state takes a few words per writer, whatever the number of files.
// Thread safety: a writer's state is changed by one thread at a time, and may be read by any.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "tools/bench/file_operations.h"
#include "tools/bench/zipf_distribution.h"

namespace shoal::bench {

constexpr std::size_t kMaxClientCount = 100'000;
constexpr std::size_t kMaxDirectoryCount = 10'000'000;
constexpr std::size_t kMinDepth = 2;
constexpr std::size_t kMaxDepth = 100;
constexpr double kMaxZipfExponent = 10;

// The numeric values are part of the record format.
enum class TemporaryNamePattern : std::uint8_t {
  kNone = 0,    // The file is created under its final name.
  kSuffix = 1,  // NAME.tmp
  kHidden = 2,  // .NAME.XXXXXX, as in rsync.
  kRandom = 3,  // tmpXXXXXXXXXXXXXXXX, as from mkstemp.
  kAll = 4,     // One of the three, chosen per file.
};

struct FileSetOptions {
  std::string name;  // The directories are RUN/NAME-INDEX/level-3/.../level-DEPTH.
  std::uint64_t seed = 0;
  std::size_t writer_count = 1;
  std::size_t directory_count = 1;
  double zipf_exponent = 0;  // Of the distribution of files over directories.
  std::uint64_t file_size = 0;
  TemporaryNamePattern temporary_name_pattern = TemporaryNamePattern::kNone;
  std::uint64_t initial_file_count = 0;  // Files that are created before the timed phase.
  bool has_directory_entries = false;    // Each "file" is an empty directory.
  std::size_t depth = kMinDepth;         // The number of directories above a file, including the run's.
  std::size_t depth_count = 1;           // Directory i has the depth `depth + i % depth_count`.
  bool has_mixed_sizes = false;          // Sizes from 128 bytes to 4 MiB replace file_size.
  bool has_inputs = false;               // See project_inputs.h. Requires depth > kMinDepth.
  // Processes with other seeds use the same directories, so names include the seed, and listings are unknown.
  bool is_shared = false;
};

struct FileId {
  std::uint32_t writer_index = 0;
  std::uint32_t sequence = 0;

  auto operator<=>(const FileId&) const = default;
};

// The sequence numbers of the files that a writer has created and not removed.
struct SequenceRange {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
};

enum class Expectation : std::uint8_t { kMissing, kPresent, kUnknown };

class FileSet {
 public:
  explicit FileSet(FileSetOptions options);

  [[nodiscard]] const FileSetOptions& get_options() const { return options_; }

  // Returns the components of the path from the run directory.
  [[nodiscard]] std::vector<std::string> get_directory_names(std::size_t directory_index) const;
  [[nodiscard]] const Directory& get_directory(std::size_t directory_index) const;
  void set_directory(std::size_t directory_index, Directory directory);
  // These require has_inputs.
  [[nodiscard]] const Directory& get_input_directory(std::size_t directory_index) const;
  void set_input_directory(std::size_t directory_index, Directory directory);
  // Maps a uniformly distributed key to a directory, with the same skew as the files.
  [[nodiscard]] std::size_t choose_directory(std::uint64_t key) const;

  // These accept any id, also one of a writer that does not exist.
  [[nodiscard]] GeneratedFile describe_file(FileId file_id) const;
  [[nodiscard]] std::size_t get_directory_index(FileId file_id) const;
  [[nodiscard]] Expectation get_expectation(FileId file_id) const;
  // The inverse of describe_file for final names. Returns no value for any other name.
  [[nodiscard]] std::optional<FileId> parse_name(std::string_view name) const;
  // Requires index < initial_file_count.
  [[nodiscard]] FileId get_initial_file_id(std::uint64_t index) const;

  [[nodiscard]] SequenceRange get_range(std::size_t writer_index) const;
  void set_range(std::size_t writer_index, SequenceRange range);
  [[nodiscard]] FileId get_next_file_id(std::size_t writer_index) const;
  // Each advances the writer's range past `file_id`. After a failure, the file's state is unknown.
  void record_creation(FileId file_id, const Status& status);
  void record_removal(FileId file_id, const Status& status);

  void mark_unknown(FileId file_id);
  [[nodiscard]] std::set<FileId> get_unknown_file_ids() const;

  // Recomputes the results of get_file_count. No other call may run concurrently.
  void count_files();
  [[nodiscard]] std::uint64_t get_file_count(std::size_t directory_index) const;

 private:
  struct alignas(64) WriterState {
    std::atomic<std::uint32_t> begin = 0;
    std::atomic<std::uint32_t> end = 0;
  };

  [[nodiscard]] std::uint64_t get_file_key(FileId file_id) const;
  [[nodiscard]] std::string get_name(FileId file_id) const;

  FileSetOptions options_;
  std::uint64_t key_;
  ZipfDistribution directory_distribution_;
  std::vector<Directory> directories_;
  std::vector<Directory> input_directories_;
  std::vector<std::uint64_t> file_counts_;
  std::vector<WriterState> writers_;
  std::atomic<bool> has_unknown_files_ = false;
  mutable std::mutex unknown_files_mutex_;
  std::set<FileId> unknown_file_ids_;
};

// Returns the empty string for kNone.
std::string make_temporary_name(TemporaryNamePattern pattern, std::string_view final_name, std::uint64_t key);

}  // namespace shoal::bench
