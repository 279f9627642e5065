// The calls of open(O_CREAT) that are between their MKNOD and their OPEN request (journal/directory-lock.md).
//
// The kernel reports the new name to inotify watchers after MKNOD, when the file may not exist yet. So
// lookups and listings wait for the creations that concern them. A caller that is killed sends no OPEN; its
// creation never starts, and delays others for at most kStartTimeout. If a reported name does not come to
// exist, the mount retracts it: it makes the kernel report a removal.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string_view>
#include <tuple>
#include <vector>

#include "common/generation_cache.h"
#include "fuse/node_table.h"
#include "runtime/async.h"

namespace shoal {

struct FileCreation {
  // For the kernel, until the file is open. No application sees them.
  [[nodiscard]] Attributes get_attributes() const {
    return result && *result
               ? **result
               : Attributes{.mode = file.mode, .uid = file.uid, .gid = file.gid, .link_count = 1};
  }

  pid_t thread_id = 0;
  NodeLocation location;
  NewFile file;  // With its final owner and permissions.
  int open_flags = 0;
  bool expects_open = false;  // A lookup before that OPEN would replace the creator's dentry.
  bool is_started = false;
  std::optional<Result<Attributes>> result;
  MonotonicTime added_at;
};

class FileCreations {
 public:
  static constexpr Duration kStartTimeout = 1s;

  explicit FileCreations(EventLoop& loop) : loop_(loop), finished_(loop) {}

  // Call it for each MKNOD. Returns true once a thread has created a file in `parent` while the previous one
  // there, of another thread, was still open. `is_open` takes a node.
  bool detect_concurrent_creators(NodeId parent, pid_t thread_id, absl::FunctionRef<bool(NodeId)> is_open);
  void add(NodeId node_id, FileCreation creation);
  // Returns null if there is none.
  [[nodiscard]] std::shared_ptr<FileCreation> find(NodeId node_id) const;
  void set_result(FileCreation& creation, Result<Attributes> result);
  void record_open(FileCreation& creation);
  void remove(NodeId node_id);

  // Waits for the present creations of `name`, or of any name, in `parent`.
  Task<> wait_for_results(NodeId parent, std::optional<std::string_view> name = std::nullopt);

  // Returns the creations that have not started within kStartTimeout.
  [[nodiscard]] std::vector<std::shared_ptr<FileCreation>> list_overdue_creations() const;
  [[nodiscard]] bool empty() const { return creations_.empty(); }

  struct Retraction {
    int task_count = 0;
    bool is_cancelled = false;
  };

  void begin_retraction(const NodeLocation& location);
  void end_retraction(const NodeLocation& location);
  // The kernel is about to report the name again, and no outdated removal may follow that.
  void cancel_retraction(const NodeLocation& location);
  // Returns null if there is none.
  [[nodiscard]] Retraction* find_retraction(const NodeLocation& location);

 private:
  using IndexKey = std::tuple<NodeId /*parent*/, std::string_view /*name*/, NodeId>;

  struct DirectoryHistory {
    pid_t last_thread_id = 0;
    NodeId last_node_id = 0;
    bool has_concurrent_creators = false;
  };

  EventLoop& loop_;
  GenerationCache<NodeId, DirectoryHistory> directory_histories_{4096};
  absl::flat_hash_map<NodeId, std::shared_ptr<FileCreation>> creations_;
  absl::btree_set<IndexKey> index_;  // The names refer to `creations_`.
  absl::flat_hash_map<NodeLocation, Retraction> retractions_;
  Notifier finished_;
};

}  // namespace shoal
