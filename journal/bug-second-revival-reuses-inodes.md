# A second revival reused inode numbers

**Found by** a model that tested the operator's tools independently.

**How it showed.** In `operator/second-revival-reuses-inodes` 20 of 20 new files had the number of a lost one.

**Cause.** The counter skipped 2^32 ids once, although the lost history had made the same skip.

**Fix.** The layout counts the volume's revivals, and every set raises its counter to that count times 2^35. A revived leader logs a command at once.

**Cost.** A volume has ids for 8,191 revivals.

**Tests.** The scenario `repeated-revival`.
