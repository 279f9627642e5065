// The path of an entry in a walk. It refers to its parent's, so the open levels of a tree take memory in
// proportion to its depth.
#pragma once

#include <string>

namespace shoal::tree {

class TreePath {
 public:
  // The empty path, for the parent of the root.
  TreePath() = default;
  // `parent` outlives it. The root's `name` is its whole path.
  TreePath(const TreePath& parent, std::string name) : parent_(&parent), name_(std::move(name)) {}

  [[nodiscard]] bool empty() const { return parent_ == nullptr; }
  [[nodiscard]] std::string to_string() const;
  [[nodiscard]] std::string join_name(std::string name) const {
    return TreePath(*this, std::move(name)).to_string();
  }

 private:
  const TreePath* parent_ = nullptr;
  std::string name_;
};

}  // namespace shoal::tree
