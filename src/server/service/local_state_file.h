// A storage server's copy of the layout and of its assignment, with which it restarts and serves while the
// configuration store is down. The copy may lag: every set's own log is the authority.
#pragma once

#include <functional>

#include "base/runtime/async.h"
#include "base/runtime/disk.h"
#include "proto/config.pb.h"

namespace shoal {

class LocalStateFile {
 public:
  // Blocks. A missing or damaged file gives an empty state; an unknown format fails with kUnsupported.
  static Result<pb::LocalState> load(EventLoop& loop, Disk& disk);

  LocalStateFile(EventLoop& loop, Disk& disk, std::function<pb::LocalState()> get_state);

  // Saves in the background: at once, or up to a second later if it has just saved.
  void request_save();
  // Returns once the requested saves have been attempted.
  Task<> flush();

 private:
  Task<> save_periodically();

  EventLoop& loop_;
  Disk& disk_;
  std::function<pb::LocalState()> get_state_;
  bool is_dirty_ = false;
  TaskScope tasks_;
};

}  // namespace shoal
