// Timestamps and file times in messages. state/namespace/logical_clock.h explains their difference.
#pragma once

#include "proto/namespace.pb.h"
#include "protocol/placement.h"

namespace shoal {

// The timestamp of the inode's last change. Unlike the change time, it never decreases.
inline Timestamp get_inode_version(const pb::Attributes& attributes) {
  return attributes.changed_at() != 0 ? attributes.changed_at() : attributes.change_time();
}

// As a regular file's modification time, but only a change of its content sets it.
inline std::int64_t get_write_time(const pb::Attributes& attributes) {
  return attributes.has_write_time() ? attributes.write_time() : attributes.modification_time();
}

inline void set_change_time(pb::Attributes& attributes, Timestamp timestamp, std::int64_t file_time) {
  attributes.set_change_time(file_time);
  attributes.set_changed_at(timestamp != static_cast<Timestamp>(file_time) ? timestamp : 0);
}

// For a directory. False if its modification time was given by a caller.
inline bool has_derived_modification_time(const pb::Attributes& attributes) {
  return attributes.directory().modified_at() - attributes.modification_time() ==
         get_inode_version(attributes) - attributes.change_time();
}

// `decision` is part of an Outcome.
inline std::int64_t get_file_time(const pb::Decision& decision) {
  return static_cast<std::int64_t>(decision.timestamp() - decision.clock_offset());
}

}  // namespace shoal
