# A relative path started at the root of the volume

**Found by** a model that tested the operator's tools independently (`accept-of-dot-accepts-whole-volume`). In an empty directory of a mount, `shoal fsck --accept .` accepted the whole volume and exited with 0.
Another project's damaged file then read mixed versions.

**Cause.** The command put `/` before a relative path. So did `shoal project` and `shoal snapshot`: `snapshot remove . NAME` removed a snapshot of the project `/`, and `project set .` changed its policy.

**Fix.** These commands refuse a path without a leading `/` as a usage error, before they connect. That includes their subcommands that only read.

**Unchanged.** `rm`, `cp`, `du` and `find` resolve a relative path through the kernel, and already refuse a relative `shoal:PATH`. `locate` and `mount --project` change nothing, and still start a relative path at the root.

**Cost.** A script that writes `genomes` for `/genomes` fails.

**Test.** `relative-path-selects-volume-root`. Before the fix, each of its nine commands exited with 0.
