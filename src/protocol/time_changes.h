// The changes of attributes that an Append can carry.
#pragma once

#include "proto/set_service.pb.h"

namespace shoal {

inline bool changes_only_times(pb::SetAttributes changes) {
  changes.clear_inode_id();
  changes.clear_checked_uid();
  changes.clear_access_time();
  changes.clear_access_time_now();
  changes.clear_modification_time();
  changes.clear_modification_time_now();
  return changes.ByteSizeLong() == 0;
}

}  // namespace shoal
