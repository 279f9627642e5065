// The files, directories and indexes of one simulated disk, synced or not. It outlives processes.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "simulator/file_content.h"
#include "simulator/simulated_index.h"

namespace shoal::simulator {

class DiskImage {
 public:
  struct Node {
    bool is_directory = false;
    bool is_unreadable = false;  // Reads fail with EIO.
    std::uint64_t identity = 0;
    FileContent content;
  };
  // By normalized path, without the root, which always exists.
  using Entries = std::map<std::string, std::shared_ptr<Node>>;
  using Indexes = std::map<std::string, std::shared_ptr<SimulatedIndex>>;

  DiskImage() = default;
  DiskImage(DiskImage&&) = default;
  DiskImage& operator=(DiskImage&&) = default;

  // Returns a deep copy in which files keep their identity, as in a block-level snapshot.
  [[nodiscard]] DiskImage clone() const;
  // Gives every file a new identity, as copying the files does.
  void renew_identities(Random& random);

  // Returns `path` without a leading "./" or trailing "/". The root is "".
  static std::string normalize_path(std::string_view path);
  static std::string get_parent_path(const std::string& path);

  [[nodiscard]] const Entries& get_entries() const { return entries_; }
  // Returns null if `path` does not exist.
  [[nodiscard]] std::shared_ptr<Node> find_node(const std::string& path) const;
  [[nodiscard]] bool has_directory(const std::string& path) const;
  // Applies one atomic directory operation. A null node removes its path.
  void change_entries(Entries changes);
  void sync_directory(const std::string& path);

  Indexes& get_indexes() { return indexes_; }
  [[nodiscard]] std::uint64_t get_used_bytes() const;

  // Indexes lose unflushed batches. Files keep unsynced data, as the page cache does.
  void crash_process(Random& random);
  // Resolves unsynced writes and directory operations. Call crash_process too.
  void lose_power(PowerLossMode mode, Random& random);
  // Flips one bit in a block with data, in a file whose path starts with `path_prefix`.
  // Returns "path:offset", or an empty string if there is no such block.
  std::string flip_random_bit(Random& random, std::string_view path_prefix = {});

 private:
  Entries entries_;
  Entries durable_entries_;
  std::vector<Entries> unsynced_changes_;
  Indexes indexes_;
};

}  // namespace shoal::simulator
