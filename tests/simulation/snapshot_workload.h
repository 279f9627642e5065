// A client that changes its own tree with one call at a time, and records the tree's description after each.
// Every call is atomic, so a snapshot must equal one of those descriptions.
#pragma once

#include <map>

#include "client/snapshots/snapshot_reader.h"
#include "simulator/random.h"

namespace shoal::simulation {

class TreeWriter {
 public:
  enum class Mix : std::uint8_t { kAll, kNames, kContent, kOneInode };

  TreeWriter(Client& client, simulator::Random& random, InodeId root_id, Mix mix);

  // Fails the scenario unless the change succeeds.
  Task<> make_random_change();

  [[nodiscard]] InodeId get_root_id() const { return root_.inode_id; }
  // Element N follows N changes. The last one may belong to a change in progress.
  [[nodiscard]] const std::vector<std::string>& get_descriptions() const { return descriptions_; }
  [[nodiscard]] std::size_t get_finished_count() const { return finished_count_; }

 private:
  struct Node {
    InodeId inode_id = 0;
    std::uint32_t mode = 0;
    std::uint32_t link_count = 1;
    std::uint64_t size = 0;
    std::map<std::uint64_t, char> cells;  // By offset. Each is kCellSize equal bytes other than 0.
    std::map<std::string, std::shared_ptr<Node>> children;
  };
  struct Name {
    Node* directory = nullptr;
    std::string name;
    int depth = 0;

    [[nodiscard]] Location get_location() const { return {directory->inode_id, name}; }
    [[nodiscard]] std::shared_ptr<Node> find_node() const;
  };

  static std::string describe_node(const Node& node);
  Name choose_name();
  // Records the tree, which already has the change, and then awaits `call`.
  template <typename T>
  Task<T> run_change(Task<Result<T>> call);
  Task<> create_node(Name name);
  Task<> change_name(Name name, std::shared_ptr<Node> node);
  Task<> change_content(Node& file);
  Bytes fill_cells(Node& file, std::uint64_t offset, std::uint64_t cell_count);

  Client& client_;
  simulator::Random& random_;
  Mix mix_;
  Node root_;
  std::vector<std::string> descriptions_;
  std::size_t finished_count_ = 0;
};

// Returns the description that a TreeWriter gives to the same tree.
Task<Result<std::string>> describe_snapshot_tree(const SnapshotReader& reader, InodeId root_id);

}  // namespace shoal::simulation
