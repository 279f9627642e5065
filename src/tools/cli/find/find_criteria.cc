#include "tools/cli/find/find_criteria.h"

#include <absl/strings/numbers.h>
#include <grp.h>
#include <pwd.h>

#include "base/common/escape.h"
#include "base/settings/quantity.h"
#include "protocol/access_time_rules.h"

namespace shoal {
namespace {

// As in chown, a name takes precedence over a number.
template <bool kIsGroup>
Result<std::uint32_t> parse_owner(std::string_view text) {
  const std::string name(text);
  // NOLINTBEGIN(concurrency-mt-unsafe): no other thread calls them.
  if (const group* record = kIsGroup ? ::getgrnam(name.c_str()) : nullptr) return record->gr_gid;
  if (const passwd* record = kIsGroup ? nullptr : ::getpwnam(name.c_str())) return record->pw_uid;
  // NOLINTEND(concurrency-mt-unsafe)
  if (std::uint32_t id = 0; absl::SimpleAtoi(name, &id)) return id;
  return make_error(ErrorCode::kInvalidArgument, R"("{}" is neither a {} of this host nor a 32-bit id)",
                    escape_name(name), kIsGroup ? "group" : "user");
}

Result<std::string> parse_name_pattern(std::string_view text) {
  if (!text.empty() && text.find('/') == std::string_view::npos) return std::string(text);
  return make_error(ErrorCode::kInvalidArgument,
                    R"(no name matches "{}": a name is not empty and has no slash)", escape_name(text));
}

template <typename T>
Status validate_range(std::string_view min_name, std::optional<T> min, std::string_view max_name,
                      std::optional<T> max) {
  if (!min || !max || *min <= *max) return {};
  return make_error(ErrorCode::kInvalidArgument, "no file can match: {} exceeds {}", min_name, max_name);
}

}  // namespace

Status FindCriteria::validate_values(bool removes_files) const {
  SHOAL_TRY(validate_range("--older-than", min_modification_age, "--newer-than", max_modification_age));
  SHOAL_TRY(validate_range("--not-accessed-for", min_access_age, "--accessed-within", max_access_age));
  SHOAL_TRY(validate_range("--min-size", min_size, "--max-size", max_size));
  if (!removes_files) return {};
  if (!name_pattern && make_filter({}).ByteSizeLong() == 0)
    return Error{ErrorCode::kInvalidArgument,
                 "--delete needs a criterion; `shoal rm -r` removes a whole tree"};
  if (min_access_age && *min_access_age < kMaxAccessTimeAge) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--delete needs --not-accessed-for of at least {0}: a read does not advance an access "
                      "time that is less than {0} old",
                      format_duration(kMaxAccessTimeAge));
  }
  return {};
}

pb::InodeFilter FindCriteria::make_filter(Duration now) const {
  pb::InodeFilter filter;
  if (min_modification_age) filter.set_max_modification_time((now - *min_modification_age).count());
  if (max_modification_age) filter.set_min_modification_time((now - *max_modification_age).count());
  if (min_access_age) filter.set_max_access_time((now - *min_access_age).count());
  if (max_access_age) filter.set_min_access_time((now - *max_access_age).count());
  if (min_size) filter.set_min_size(*min_size);
  if (max_size) filter.set_max_size(*max_size);
  if (uid) filter.set_uid(*uid);
  if (gid) filter.set_gid(*gid);
  filter.set_is_incomplete(is_incomplete);
  return filter;
}

void add_criteria_options(CLI::App& command, FindCriteria& criteria) {
  const auto add_age = [&](const std::string& name, std::optional<Duration>& age,
                           const std::string& description) {
    add_parsed_option(command, name, age, description, parse_duration)->type_name("DURATION");
  };
  add_age("--older-than", criteria.min_modification_age, "Modified at least this long ago, such as 90d");
  add_age("--newer-than", criteria.max_modification_age, "Modified at most this long ago");
  add_age("--not-accessed-for", criteria.min_access_age,
          "The access time is at least this old; reads advance it once a day");
  add_age("--accessed-within", criteria.max_access_age, "The access time is at most this old");
  add_parsed_option(command, "--min-size", criteria.min_size, "At least this size, such as 1GiB", parse_size)
      ->type_name("SIZE");
  add_parsed_option(command, "--max-size", criteria.max_size, "At most this size", parse_size)
      ->type_name("SIZE");
  add_parsed_option(command, "--user", criteria.uid, "The owner's name or id", parse_owner<false>)
      ->type_name("USER");
  add_parsed_option(command, "--group", criteria.gid, "The group's name or id", parse_owner<true>)
      ->type_name("GROUP");
  add_parsed_option(command, "--name", criteria.name_pattern,
                    "A shell pattern for the last component, such as '*.tmp'", parse_name_pattern)
      ->type_name("PATTERN");
  command.add_flag("--incomplete", criteria.is_incomplete,
                   "Its writer was lost before it had saved all writes");
}

}  // namespace shoal
