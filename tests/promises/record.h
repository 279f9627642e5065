// The record of a run: one line for each call or fault. README.md has the format.
#pragma once

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <limits>
#include <list>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/common/result.h"
#include "base/common/units.h"

namespace shoal::promises {

// An object has one sequence of updates. Update N produces version N, and version 0 is the missing object.
using Version = std::uint64_t;
constexpr Version kMaxVersion = std::numeric_limits<std::uint32_t>::max();

// The versions first, first + step, ... up to last.
struct VersionRange {
  Version first = 0;
  Version last = first;
  Version step = 1;

  bool operator==(const VersionRange&) const = default;
};
using VersionSet = std::vector<VersionRange>;

// How the checker interprets a call.
enum class CallKind : std::uint8_t {
  kStep,                  // Only has to succeed.
  kUpdate,                // Produces `version`, durably.
  kBufferedUpdate,        // Produces `version`, which is durable after a kSync of at least that version.
  kSync,                  // An fsync or close.
  kObservation,           // Its result matches exactly `versions`. None: a result that no version explains.
  kNonAtomicObservation,  // Likewise, but an overlapping update may cause any result.
  kCachedObservation,     // Likewise, but only until an earlier call has seen that update.
  kClaim,              // Competes to create `path`; the losers get EEXIST. `version` identifies the claimant.
  kRemovalClaim,       // Likewise, to remove or use `path`; the losers get ENOENT, or ENOTEMPTY from rmdir.
  kClaimObservation,   // `versions` holds the claimant that won `path`, or nothing if none has.
  kAppend,             // Appends the item `version` to `path` and closes it, concurrently with others.
  kAppendObservation,  // `versions` holds the items of `path` in file order; 0 is a damaged item.
  kCounterObservation,  // `version` is the value of a counter that never decreases.
  kExclusiveLock,  // The time for which a lock was held. Read the counter in `versions`, and incremented it.
  kSharedLock,     // Likewise, without the increment.
  kRequestCount,   // `version` lookups of missing names cost the servers the requests in `versions`.
  kIncrement,      // Increments a counter atomically and syncs it. `versions` holds the previous value.
  kIncrementObservation,  // `versions` holds the value of that counter.
  kFileTime,  // A change within this interval gave a file the modification time `version`, in nanoseconds.
  kFault,     // Not a call. `object` is its effect, and `client` the affected client, if any.
};

// The effects of a fault that change what the checker expects.
constexpr std::string_view kClientKilled = "client-killed";
constexpr std::string_view kClientIsolated = "client-isolated";
constexpr std::string_view kDiskFull = "disk-full";
constexpr std::string_view kNoMajority = "no-majority";  // In every replica set.
constexpr std::string_view kNoConfigStore = "no-config-store";

// An "open-read" call of the "unlinked" workloads sleeps for up to this long after its open.
constexpr Duration kMaxUnlinkedReadDelay = 25s;

struct Call {
  CallKind kind = CallKind::kStep;
  Duration start_time{};  // See get_record_time().
  Duration end_time{};
  std::string client;
  std::string operation;
  std::string object;  // RECORDER/WORKLOAD/RUNNER/GENERATION
  std::string path;
  Version version = 0;
  int error_number = 0;
  VersionSet versions;
  std::string result;  // What the call returned, for the reader of a report.

  bool operator==(const Call&) const = default;
};

// Monotonic, and equal to the time since the Unix epoch at the first call.
Duration get_record_time();

std::string format_call(const Call& call);
Result<Call> parse_call(std::string_view line);
Result<std::vector<Call>> load_record(const std::filesystem::path& path);

// Thread-safe.
class RecordWriter {
 public:
  using PendingCall = std::list<Call>::iterator;

  explicit RecordWriter(const std::filesystem::path& path);

  // The start time is taken last and the end time first, so that they enclose only the call.
  PendingCall begin_call(Call call);
  void end_call(PendingCall call, int error_number = 0, VersionSet versions = {}, std::string result = {});
  void write_call(const Call& call);

  std::vector<Call> get_pending_calls(Duration min_age);
  Status flush();

 private:
  std::mutex mutex_;
  std::ofstream stream_;
  std::list<Call> pending_calls_;
};

}  // namespace shoal::promises
