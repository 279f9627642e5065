# An earlier create replaced the time that was set on a wide directory

Found by a model that tested the core independently: `wide-directory-loses-set-mtime`. With one set's clocks 0.3 s ahead, `stat` after `utimensat` gave the time
of an earlier create in 12 of 72 rounds, and kept giving it.

**Cause.** The change with the greatest timestamp among all sets decides the time. The home gave `utimensat` a timestamp from its own clock, which was behind.

**Fix.** The client reads every set's clock before the change, and its request carries the greatest. Afterwards it raises every set's clock to the change's
timestamp, so that a later create wins. Both steps are the poll that `stat` already makes.

**Cost.** Two polls of all sets for each such call, which now waits for a set that is down, as `stat` does.
A model that tested the fix independently showed that this is a regression: `cp -a` fails while even a set without slots is down (`namespace/outage-blocks-wide-directory-utime`,
an expected failure). The fix stays, because the old result was silently wrong. Skipping the sets that are down was not tried.

**Test.** `namespace/wide-directory-loses-set-mtime` failed before the fix. Its rounds with a later create were never seen to fail.
