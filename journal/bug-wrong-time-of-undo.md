# `--at` restored the state of another time

Found by a model that tested snapshots independently. Both commands exited with 0.

## `time-selects-first-of-repeated-hour`

**Cause.** `mktime` with `tm_isdst = -1` picks either occurrence of a repeated local time. "Yesterday" was 24 hours ago, which is still today at the end of a day of 25 hours.

**Fix.** Both values of `tm_isdst` are tried, and the latest valid result that is not in the future wins. The previous day comes from the calendar.
Abseil's time zones were no option: they do not read a POSIX rule from `TZ`. `TimeParserTest` has both cases.

## `time-of-wrong-clock-reads-old-state`

**Cause.** A clock mark was applied to every later time. After a jump ahead, the skipped times mapped to skipped epochs, which all have the state from before the jump.

**Fix.** A time between a mark's uptime and the next mark is refused if a later mark has set the clock back. The message names the jump.

**Rejected.**

- Refusing every time between two marks. The home's downtime leaves the same gap, and there the old mapping is right, since the other sets' clocks went on.
- Counting back from the latest clock by uptime. After a clock that was behind, that shifts every earlier time, which is right today.

## `time-of-slow-clock-reads-later-state`

**Cause.** Clocks that were an hour behind for a minute skip that hour when they are corrected. Its times mapped to the skipped epochs, so every time of the last hour read the state at the correction.

**Fix.** If a recorded jump ahead (see below) returns the clock to within 15 s of where it would be without an earlier setback, the skipped times are mapped by the mark before that setback.
Timestamps continue through a setback, so that gives the true time.

**The variant `initial`.** If the clocks were already behind when the window began, the marks are the same as after right clocks that have just jumped ahead.
The two need states that differ by the jump, so no answer is safe. A time that a recorded jump of over 15 s has skipped is now refused, unless the rule above maps it.
It used to read the state at the jump, which is right in neither case. The times that the clocks showed stay readable. The variant accepts the refusal.

**Not fixed** (the variant `restart`). If such clocks are corrected during a restart or a change of leader, the servers' records equal those after a downtime of that length,
for which the later state is the right one. Refusing it would take every outage of a project's home out of its undo window. A time that the slow clocks showed
cannot be told from one of right clocks either, since no server has seen the true time.

## `time-of-downtime-reads-earlier-state`

A regression of the previous fix, found by a model that tested it independently. Clocks were 36 s ahead and were corrected. After a later downtime of 36 s, a time in it restored the state of 36 s earlier.

**Cause.** The fix took every gap of the setback's length for its correction. The marks did not tell a jump from a downtime.

**Fix.** A tick now has either all the monotonic time since the previous one, or 0: after a change of leader, a pause of over 5 s or a failed proposal.
If the clock has jumped ahead during a complete tick, and no slot has arrived, the catalog gets two marks: one without drift, and one after the jump. Only commands of version 4 add the first.
Only such a jump can count as a correction. Any other gap of over 15 s after a setback is ambiguous for the setback's length, whatever its own length, and those times are refused.

**Rejected.**

- Reading a gap with a change of leader as a downtime, as the finder proposed. A restart often corrects a slow clock, and leaves the same marks. The script therefore accepts the refusal.
- Refusing without the record. The hour before a setback of an hour could then not be selected.

**Costs.** A failover keeps history 5 s longer, and each jump ahead takes one more mark.
