// The announcements by which mounts learn that a directory has been renamed. See
// server/directories/move_announcer.h.
#pragma once

#include <functional>

#include "base/runtime/task_scope.h"
#include "client/types.h"
#include "proto/lease.pb.h"

namespace shoal {

class Session;

// Returns once the mounts that use the directory have moved it in their kernels, or after a short timeout.
// For a removed directory, `destination` has its last parent and an empty name.
Task<> announce_directory_move(Session& session, InodeId directory_id, Location destination);

// While it exists, the session watches each directory for at least 30 s after reading its attributes.
class DirectoryMoveListener {
 public:
  // Another session's rename waits, for at most 1 s, until the hook has finished.
  using Hook = std::function<Task<>(InodeId directory_id, Location destination)>;

  // A session has at most one listener.
  DirectoryMoveListener(Session& session, Hook hook);
  DirectoryMoveListener(const DirectoryMoveListener&) = delete;
  DirectoryMoveListener& operator=(const DirectoryMoveListener&) = delete;
  ~DirectoryMoveListener();

  void handle_announcement(const pb::Recall& announcement) { tasks_.spawn(run_hook(announcement)); }
  Task<> announce_move(InodeId directory_id, Location destination) {
    return announce_directory_move(session_, directory_id, std::move(destination));
  }

 private:
  Task<> run_hook(pb::Recall announcement);

  Session& session_;
  Hook hook_;
  TaskScope tasks_;
};

}  // namespace shoal
