#include "tools/tree/tree_walk.h"

#include "base/runtime/semaphore.h"

namespace shoal::tree {
namespace {

// See journal/tree-commands.md.
constexpr std::uint64_t kMaxConcurrentFileCount = 1024;
constexpr std::uint64_t kMaxConcurrentDirectoryCount = 128;

class TreeWalk {
 public:
  // The visits of one directory's entries.
  struct Visits {
    DirectoryVisitor& visitor;
    const TreePath& path;
    Notifier finished;
    bool is_complete = true;
    TaskScope tasks;
  };

  TreeWalk(EventLoop& loop, Progress& progress) : loop_(loop), progress_(progress) {}

  // `permit` is null if the caller's own permit covers the visit.
  Task<> visit_entry(Visits& parent, DirectoryEntry entry, TreePath path, Semaphore::Permit permit) {
    Status status;
    if (S_ISDIR(entry.file_type)) {
      status = co_await visit_directory(parent, entry, path, std::move(permit));
    } else if (!progress_.is_stopping) {
      status = co_await parent.visitor.visit_file(entry);
    }
    if (!status) {
      progress_.record_error(path.to_string(), status.error());
      parent.is_complete = false;
    }
    parent.finished.notify_all();
  }

 private:
  Task<Status> visit_directory(Visits& parent, const DirectoryEntry& entry, const TreePath& path,
                               Semaphore::Permit permit) {
    SHOAL_CO_ASSIGN(const auto visitor, co_await parent.visitor.enter_directory(entry));
    if (!visitor) co_return {};
    Visits visits{.visitor = *visitor, .path = path, .finished = Notifier(loop_)};
    const Status listed = co_await start_visits(visits);
    // A directory without a permit has a descendant with one, which bounds the number of open directories.
    if (!visits.tasks.empty()) permit.reset();
    while (!visits.tasks.empty()) co_await visits.finished.wait();
    permit = co_await file_permits_.acquire_permit();
    const bool is_complete = listed && visits.is_complete && !progress_.is_stopping;
    parent.is_complete &= is_complete;
    const Status left = co_await visitor->leave_directory(is_complete);
    co_return listed ? left : listed;
  }

  Task<Status> start_visits(Visits& visits) {
    while (!progress_.is_stopping) {
      SHOAL_CO_ASSIGN(std::vector<DirectoryEntry> page, co_await visits.visitor.read_page());
      if (page.empty()) break;
      for (DirectoryEntry& entry : page) {
        if (!progress_.is_stopping) co_await start_visit(visits, std::move(entry));
      }
    }
    co_return {};
  }

  // Waiting for a directory's permit could deadlock, since its ancestors may hold all of them.
  Task<> start_visit(Visits& visits, DirectoryEntry entry) {
    Semaphore::Permit permit;
    if (S_ISDIR(entry.file_type)) {
      permit = directory_permits_.try_acquire_permit();
    } else {
      permit = co_await file_permits_.acquire_permit();
    }
    const bool is_concurrent = permit != nullptr;
    TreePath path(visits.path, entry.name);
    Task<> visit = visit_entry(visits, std::move(entry), std::move(path), std::move(permit));
    if (is_concurrent) {
      visits.tasks.spawn(std::move(visit));
    } else {
      co_await visit;
    }
  }

  EventLoop& loop_;
  Progress& progress_;
  Semaphore file_permits_{loop_, kMaxConcurrentFileCount};
  Semaphore directory_permits_{loop_, kMaxConcurrentDirectoryCount};
};

}  // namespace

Task<> walk_tree(EventLoop& loop, DirectoryVisitor& parent, DirectoryEntry root, std::string root_path,
                 Progress& progress) {
  TreeWalk walk(loop, progress);
  const TreePath parent_path;
  TreeWalk::Visits visits{.visitor = parent, .path = parent_path, .finished = Notifier(loop)};
  co_await walk.visit_entry(visits, std::move(root), TreePath(parent_path, std::move(root_path)), {});
}

}  // namespace shoal::tree
