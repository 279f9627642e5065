#pragma once

#include "client/client.h"
#include "posix/caller.h"

namespace shoal::posix {

// Advances an expired access time in the background.
inline void record_read(Client& client, const Caller& caller, const Attributes& inode) {
  if (!caller.is_read_only && !caller.keeps_access_times)
    client.record_read(inode.inode_id, inode.access_time);
}

}  // namespace shoal::posix
