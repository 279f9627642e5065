// The rules for advisory locks on which clients and servers must agree.
#pragma once

#include <algorithm>

#include "base/common/result.h"
#include "base/common/units.h"
#include "proto/set_service.pb.h"
#include "protocol/placement.h"

namespace shoal {

// A session's locks on an inode expire once a leader has seen no renewal for this long.
constexpr Duration kFileLockTimeout = 15s;
constexpr Duration kLockRenewalPeriod = kFileLockTimeout / 5;
constexpr Duration kMaxLockPollInterval = 100ms;
// Of one session on one inode.
constexpr int kMaxFileLockCount = 4096;

using FileLockList = google::protobuf::RepeatedPtrField<pb::FileLock>;

inline bool are_overlapping(const pb::FileLock& left, const pb::FileLock& right) {
  return left.is_flock() == right.is_flock() && left.begin() < right.end() && right.begin() < left.end();
}

// For the locks of different owners.
inline bool are_conflicting(const pb::FileLock& left, const pb::FileLock& right) {
  return are_overlapping(left, right) && (left.is_exclusive() || right.is_exclusive());
}

inline bool has_exclusive_lock(const FileLockList& locks) {
  return std::ranges::any_of(locks, &pb::FileLock::is_exclusive);
}

inline Error make_lock_expiry_error(InodeId inode_id) {
  return make_error(ErrorCode::kLockExpired,
                    "the locks on inode {} were not renewed for {} s and have expired", inode_id,
                    kFileLockTimeout / 1s);
}

// Returns the file whose content or size `request` changes in the inode's slot, or 0.
inline InodeId find_written_inode(const pb::SetRequest& request) {
  if (request.has_write_inode()) return request.write_inode().inode_id();
  if (request.has_append()) return request.append().inode_id();
  if (request.has_reserve_chunks()) return request.reserve_chunks().inode_id();
  return request.set_attributes().has_size() ? request.set_attributes().inode_id() : 0;
}

}  // namespace shoal
