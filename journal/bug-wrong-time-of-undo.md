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

**Not fixed.** After clocks that were behind, a time reads a state that is later by up to their error. Their correction looks like downtime, and their error like the correction of an earlier jump.
