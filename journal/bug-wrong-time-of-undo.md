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
The variant `exact` demands the true state, as `initial` did before, and is expected to fail with the refusal and nothing else.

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

## One rule instead of the fixes above

Models that tested the operator's tools and the mount independently found four more holes in them.

| Script | How it showed | Cause |
|---|---|---|
| `time-after-reboot-with-slow-clock-reads-later-state`, `restart-during-setback-reads-later-state` | A later state, by up to the length of a downtime | The ambiguous range was computed from the setback that the marks show, which a downtime shortens |
| `time-of-home-outage-reads-earlier-state` | The state at another set's jump, for the rest of the home's outage | A gap was mapped with the offset before it, whatever the offset after it |
| `small-clock-step-refuses-times-of-downtime` | A step of 2 s made a whole downtime unreadable | Any later setback counted as the correction of the whole gap |

**Cause.** Each fix estimated which part of a gap a fault could reach, from lengths that the gap itself falsifies.

**Fix.** `client/snapshots/undo_timeline.h` states the rule, which estimates no such part. A gap is a downtime only in a window without any jump, and a skipped time is mapped only
if every jump is a setback with its recorded correction. A time after the last tick waits for the next one, since a fault may not have a mark yet.

**Tests.** The four scripts. `UndoTimeline` runs the servers' logical clocks and catalog through seeded jumps, corrections, skews, failovers and downtimes, also with the commands of 0.4.0.
Each answer must be correct or a refusal, and without a jump nothing may be refused.
The finder's `restart-during-setback-reads-later-state` wrote the expected content only 4 s before the selected time, often within its epoch. It now writes it 15 s earlier.

**Wrong guesses**, both found by that test:

- A jump of another set seemed harmless if the home saw it. It can be the correction of a set that restarted with slow clocks during the home's downtime.
- A time that the clocks showed seemed always determined. A downtime in which fast clocks are corrected repeats their last times, so these are refused if the timestamps show that downtime.

**Cost.** One jump makes every downtime of over 15 s unreadable until the jump has left the window.

**Not fixed.** A step within a downtime can leave no evidence. That is so for both steps of a fault, for a setback that is shorter than the downtime if 0.4.0 logged its correction,
and for the repetition above if no set was running. The marks then equal those of a history in which the answer is right.
`fast-clock-corrected-in-downtime-reads-earlier-state` is marked for it.
