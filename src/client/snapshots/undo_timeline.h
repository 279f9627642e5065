// Maps a time on the clocks of a project's home to an epoch of its undo window.
//
// The catalog's marks divide the window into spans, in which the home was running and its clocks kept pace
// with its uptime. A span ends in a gap: a recorded jump, or an interval that no leader has observed. A clock
// fault is a gap in which the marks show a change of the clocks by over kClockStepTolerance.
//
// A time selects its last occurrence, and is refused unless the marks determine that:
// - In a span, they do, unless a later gap may have repeated the time.
// - An unobserved gap is a downtime only if the window has no clock fault, nor a jump of another set: the
//   gap can hide the start or the correction of any of them.
// - A time that no clock has shown is known only if every fault is a setback or the recorded jump that undoes
//   it. The clocks before and after each pair then agree on the true time within it.
#pragma once

#include "protocol/snapshots.h"

namespace shoal {

// A smaller change of a clock cannot be told from the uptime that a failover loses, and can shift a result.
constexpr Duration kClockStepTolerance = 15s;

// Requires an undo window. Fails with kWouldBlock if the home has yet to log the tick that covers `time`, and
// with kOutOfRange if `time` is ambiguous or before the window.
Result<SnapshotEpoch> find_undo_epoch(const pb::SnapshotCatalog& catalog, Duration time,
                                      Duration current_time);

}  // namespace shoal
