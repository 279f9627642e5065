// Recognizes the LOOKUP of a rename's destination for callers outside the mount's pid namespace. They all
// have thread id 0, so LookupHistory cannot pair their requests.
//
// A rename holds the exclusive locks of both parents during both of its lookups. So a request that holds a
// directory's lock proves that no earlier lookup is the first half of a rename from or to that directory.
// Invariant: such a caller receives a node under a second name only after that proof for the first name, or
// if both names are links of the file.
#pragma once

#include "base/runtime/async.h"
#include "client/client.h"
#include "mount/dentries/node_table.h"
#include "mount/kernel/kernel_caller.h"

namespace shoal {

class AnonymousLookups {
 public:
  AnonymousLookups(EventLoop& loop, Client& client, KernelCaller& kernel, NodeTable& nodes)
      : loop_(loop), client_(client), kernel_(kernel), nodes_(nodes), lock_recorded_(loop) {}

  // Call it before each reply to such a caller's LOOKUP that returns `node_id`, which can be an alias.
  void record_reply(NodeId node_id, const NodeLocation& location);
  // Call it for a request whose caller holds the lock of `directory`.
  void record_lock(NodeId directory);
  // Call it for a request on an alias. The LOOKUP that returned the alias held the lock of its directory.
  void record_alias_use(NodeId alias_id);
  // True for the name that an own thread looks up only to take a directory's lock.
  static bool is_probe_name(std::string_view name);

  // For a LOOKUP that has found `inode` at `location`. False unless it may be for the destination of a rename
  // whose source was that inode, and has since been renamed or removed.
  Task<bool> needs_alias(NodeLocation location, Attributes inode);
  // For any caller. True if `source` is still a name of `inode`, which has just been found by another name. A
  // rename between the two changes nothing, and so needs no alias.
  Task<bool> is_other_link(NodeLocation source, Attributes inode);

 private:
  // Returns the names of the inode that may be the source of a running rename to `location`.
  std::vector<NodeLocation> list_possible_sources(InodeId inode_id, const NodeLocation& location);
  std::uint64_t get_lock_sequence_number(NodeId directory);
  void raise_lock_sequence_number(NodeId directory, std::uint64_t sequence_number);
  // Returns once an own thread has taken the shared lock of `directory`, or is blocked.
  Task<> probe_lock(NodeId directory);

  EventLoop& loop_;
  Client& client_;
  KernelCaller& kernel_;
  NodeTable& nodes_;
  std::uint64_t last_sequence_number_ = 0;
  Notifier lock_recorded_;
};

}  // namespace shoal
