// The options of shoal find that select files.
#pragma once

#include "proto/inode_filter.pb.h"
#include "tools/cli/command_line.h"

namespace shoal {

struct FindCriteria {
  // Refuses criteria that no file can meet, and those that are unsafe for a removal.
  [[nodiscard]] Status validate_values(bool removes_files) const;
  // Ages count from `now`, a file time.
  [[nodiscard]] pb::InodeFilter make_filter(Duration now) const;
  [[nodiscard]] bool has_age_limit() const {
    return min_modification_age || max_modification_age || min_access_age || max_access_age;
  }

  std::optional<Duration> min_modification_age;
  std::optional<Duration> max_modification_age;
  std::optional<Duration> min_access_age;
  std::optional<Duration> max_access_age;
  std::optional<std::uint64_t> min_size;
  std::optional<std::uint64_t> max_size;
  std::optional<std::uint32_t> uid;
  std::optional<std::uint32_t> gid;
  std::optional<std::string> name_pattern;
  bool is_incomplete = false;
};

void add_criteria_options(CLI::App& command, FindCriteria& criteria);

}  // namespace shoal
