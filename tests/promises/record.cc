#include "promises/record.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <chrono>

namespace shoal::promises {
namespace {

constexpr std::string_view kHeader = "shoal-promise-record 1";
// In the order of CallKind.
constexpr auto kKindNames = std::to_array<std::string_view>({"step",
                                                             "update",
                                                             "buffered-update",
                                                             "sync",
                                                             "observation",
                                                             "non-atomic-observation",
                                                             "cached-observation",
                                                             "claim",
                                                             "removal-claim",
                                                             "claim-observation",
                                                             "append",
                                                             "append-observation",
                                                             "counter-observation",
                                                             "exclusive-lock",
                                                             "shared-lock",
                                                             "request-count",
                                                             "increment",
                                                             "increment-observation",
                                                             "file-time",
                                                             "fault"});

template <typename Integer>
Result<Integer> parse_integer(absl::string_view text) {
  Integer value = 0;
  if (absl::SimpleAtoi(text, &value)) return value;
  return make_error(ErrorCode::kInvalidArgument, "not an integer: '{}'", std::string(text));
}

Result<VersionSet> parse_versions(absl::string_view text) {
  VersionSet versions;
  for (const absl::string_view range_text : absl::StrSplit(text, ',', absl::SkipEmpty())) {
    std::vector<Version> values;
    for (const absl::string_view value_text : absl::StrSplit(range_text, ':')) {
      SHOAL_ASSIGN(values.emplace_back(), parse_integer<Version>(value_text));
    }
    if (values.size() == 1) {
      versions.push_back({values[0]});
    } else if (values.size() == 3 && values[2] > 0) {
      versions.push_back({values[0], values[1], values[2]});
    } else {
      return make_error(ErrorCode::kInvalidArgument, "invalid version range: '{}'", std::string(range_text));
    }
  }
  return versions;
}

std::string format_versions(const VersionSet& versions) {
  std::string text;
  for (const VersionRange& range : versions) {
    if (!text.empty()) text += ',';
    text += std::to_string(range.first);
    if (range != VersionRange{range.first}) text += fmt::format(":{}:{}", range.last, range.step);
  }
  return text;
}

}  // namespace

Duration get_record_time() {
  static const Duration kOffset = std::chrono::system_clock::now().time_since_epoch() -
                                  std::chrono::steady_clock::now().time_since_epoch();
  return std::chrono::steady_clock::now().time_since_epoch() + kOffset;
}

std::string format_call(const Call& call) {
  std::string result = call.result;
  std::ranges::replace_if(result, [](char character) { return character < ' '; }, ' ');
  return fmt::format("{}\t{}\t{}\t{}\t{}\t{}\t{}\t{}\t{}\t{}\t{}",
                     kKindNames.at(static_cast<std::size_t>(call.kind)), call.start_time.count(),
                     call.end_time.count(), call.client, call.operation, call.object, call.path, call.version,
                     call.error_number, format_versions(call.versions), result);
}

Result<Call> parse_call(std::string_view line) {
  const std::vector<std::string> fields = absl::StrSplit(absl::string_view(line.data(), line.size()), '\t');
  if (fields.size() != 11) {
    return make_error(ErrorCode::kInvalidArgument, "expected 11 fields: field_count={}", fields.size());
  }
  const auto* const kind_name = std::ranges::find(kKindNames, fields[0]);
  if (kind_name == kKindNames.end()) {
    return make_error(ErrorCode::kInvalidArgument, "unknown kind: '{}'", fields[0]);
  }
  SHOAL_ASSIGN(const auto start_time, parse_integer<std::int64_t>(fields[1]));
  SHOAL_ASSIGN(const auto end_time, parse_integer<std::int64_t>(fields[2]));
  Call call{.kind = static_cast<CallKind>(kind_name - kKindNames.begin()),
            .start_time = Duration(start_time),
            .end_time = Duration(end_time),
            .client = fields[3],
            .operation = fields[4],
            .object = fields[5],
            .path = fields[6],
            .result = fields[10]};
  SHOAL_ASSIGN(call.version, parse_integer<Version>(fields[7]));
  SHOAL_ASSIGN(call.error_number, parse_integer<int>(fields[8]));
  SHOAL_ASSIGN(call.versions, parse_versions(fields[9]));
  return call;
}

Result<std::vector<Call>> load_record(const std::filesystem::path& path) {
  std::ifstream stream(path);
  std::string line;
  if (!std::getline(stream, line) || line != kHeader) {
    return make_error(ErrorCode::kInvalidArgument, "{}: expected the first line '{}'", path.string(),
                      kHeader);
  }
  std::vector<Call> calls;
  while (std::getline(stream, line)) {
    Result<Call> call = parse_call(line);
    if (!call)
      return make_error(call.code(), "{}:{}: {}", path.string(), calls.size() + 2, call.error().message);
    calls.push_back(*std::move(call));
  }
  return calls;
}

RecordWriter::RecordWriter(const std::filesystem::path& path) : stream_(path) { stream_ << kHeader << '\n'; }

RecordWriter::PendingCall RecordWriter::begin_call(Call call) {
  const std::scoped_lock lock(mutex_);
  const auto pending_call = pending_calls_.insert(pending_calls_.end(), std::move(call));
  pending_call->start_time = get_record_time();
  return pending_call;
}

void RecordWriter::end_call(PendingCall call, int error_number, VersionSet versions, std::string result) {
  const Duration end_time = get_record_time();
  std::unique_lock lock(mutex_);
  Call finished_call = std::move(*call);
  pending_calls_.erase(call);
  lock.unlock();
  finished_call.end_time = end_time;
  finished_call.error_number = error_number;
  finished_call.versions = std::move(versions);
  finished_call.result = std::move(result);
  write_call(finished_call);
}

void RecordWriter::write_call(const Call& call) {
  const std::string line = format_call(call);
  const std::scoped_lock lock(mutex_);
  stream_ << line << '\n';
}

std::vector<Call> RecordWriter::get_pending_calls(Duration min_age) {
  const std::scoped_lock lock(mutex_);
  std::vector<Call> calls;
  for (const Call& call : pending_calls_) {
    if (get_record_time() - call.start_time >= min_age) calls.push_back(call);
  }
  return calls;
}

Status RecordWriter::flush() {
  const std::scoped_lock lock(mutex_);
  if (!stream_.flush()) return make_error(ErrorCode::kIo, "cannot write the record file");
  return {};
}

}  // namespace shoal::promises
