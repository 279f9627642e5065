// Error codes and their POSIX equivalents. The numeric values are part of the wire and disk formats.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

namespace shoal {

enum class ErrorCode : std::uint8_t {
  kOk = 0,

  // Results that applications see.
  kNotFound = 1,
  kExists = 2,
  kNotDirectory = 3,
  kIsDirectory = 4,
  kNotEmpty = 5,
  kInvalidArgument = 6,
  kNameTooLong = 7,
  kNoSpace = 8,
  kFileTooLarge = 9,
  kTooManyLinks = 10,
  kAccessDenied = 11,
  kNotPermitted = 12,
  kReadOnly = 13,
  kStaleHandle = 14,
  kNoAttribute = 15,
  kUnsupported = 16,
  kWouldBlock = 17,
  kIo = 18,
  kCorruption = 19,
  kTimeout = 20,  // The outcome of a mutation is unknown.
  kOutOfRange = 21,
  kInterrupted = 22,
  kLockExpired = 30,
  kTooManyLocks = 31,
  kSymlinkLoop = 40,
  kBadHandle = 41,
  kBusy = 42,
  kTextBusy = 47,
  kEvicted = 50,  // Final for a session. A mutation may have taken effect before the eviction.
  kCrossProject = 56,
  kQuotaExceeded = 57,

  // Refusals after which the same request is sent again.
  kUnavailable = 64,  // The outcome of a mutation is unknown.
  kNotLeader = 65,
  kStaleLayout = 66,
  kRetryExpired = 67,
  kBlocked = 68,     // Between a leader and its state machine; never sent.
  kFragmented = 69,  // Likewise.
  kStalePlan = 75,   // Likewise.

  // Results after which the caller plans the operation again.
  kConflict = 96,
  kDirectoryIsWide = 97,
  kNeedsTransaction = 98,
  kStaleDataEpoch = 99,
  kSameFile = 100,
  kSlotImbalance = 110,  // The slot has received far more inodes than its set's other slots.
  kSetImbalance = 111,   // The set has far less free space than the volume.
};

// True for the refusals after which a call may succeed once files are removed.
constexpr bool is_space_error(ErrorCode code) {
  return code == ErrorCode::kNoSpace || code == ErrorCode::kQuotaExceeded;
}

struct Error {
  ErrorCode code = ErrorCode::kIo;
  std::string message;  // May be empty for expected results such as kNotFound.
  // In the result of Transport::start_call: no connection could be established, so the call has not run.
  bool is_connect_failure = false;

  // Returns the message, or the description of the code if there is none.
  [[nodiscard]] std::string to_string() const;
};

template <typename... Arguments>
Error make_error(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// Returns "<context>: <strerror>" with the code that corresponds to `error_number`.
Error make_system_error(int error_number, std::string_view context);

// Returns EIO for codes that have no POSIX equivalent.
int to_errno(ErrorCode code);

}  // namespace shoal
