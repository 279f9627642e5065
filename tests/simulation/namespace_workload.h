// Random operations on a few contended names, directories and files, recorded in a History.
// File data lies just after offset 0 and around the first chunk boundaries, so files are striped but tiny.
#pragma once

#include <array>
#include <vector>

#include "simulation/history.h"
#include "simulator/random.h"

namespace shoal::simulation {

// Chooses operations from a guess of the namespace, which it updates from their results.
class NamespaceWorkload {
 public:
  // Draws the mix of operations.
  explicit NamespaceWorkload(simulator::Random& random);

  // `open_inode_id` is the file that the client keeps open, or 0.
  Operation generate_operation(InodeId open_inode_id);
  // Returns one of a few reads that clients repeat, so that leases are granted.
  Operation generate_hot_read();
  void observe_result(const Operation& operation);
  // Concentrates the following operations on one directory and one file.
  void change_focus();

  // Returns reads that cover all data that the workload may have written to the file.
  static std::vector<Operation> list_covering_reads(const Attributes& file);

 private:
  struct KnownEntry {
    Location location;
    InodeId inode_id = 0;
    std::uint32_t file_type = 0;
  };

  [[nodiscard]] std::vector<KnownEntry> list_known_entries(std::uint32_t file_type) const;
  std::uint64_t& get_weight(OperationType type) { return weights_.at(static_cast<std::size_t>(type)); }
  OperationType choose_type();
  Operation generate_arguments(OperationType type);
  const KnownEntry& choose_entry(const std::vector<KnownEntry>& entries);
  InodeId choose_inode(std::uint32_t file_type);
  InodeId choose_directory();
  Location choose_any_location();
  // Usually the location of a known entry of `file_type`, or of any type if that is 0.
  Location choose_existing_location(std::uint32_t file_type);
  std::uint64_t choose_offset();
  std::string generate_content();
  Operation generate_creation(std::uint32_t file_type);
  void remember_entry(const KnownEntry& entry);

  simulator::Random& random_;
  std::array<std::uint64_t, kOperationTypeCount> weights_{};
  std::uint64_t name_count_;
  std::uint64_t max_chunk_index_;
  double directory_probability_;
  double focus_probability_;
  double hot_read_probability_;
  double open_file_probability_;
  std::uint64_t focus_ = 0;
  std::vector<Operation> hot_reads_;
  std::uint64_t last_read_end_ = 0;
  std::vector<KnownEntry> known_entries_;
};

}  // namespace shoal::simulation
