# `shoal rm` removed nothing from a tree of over 16,384 levels

Found by a model that tested release 0.4.0 independently: `rm-cannot-remove-deep-tree`. It printed `participant_count=16401 exceeds the limit of 16384`. `shoal find --delete` had the same limit.

**Cause.** A removal locks all its ancestors within the tree, so that it cannot follow a directory that was moved out. The commit listed one participant for each lock, and the list had the limit of a batch.

**Fix.** The commit lists each slot once, and may list all slots, so the number of locks has no limit. The collector of decisions sends a large decision's resolutions in several requests.

**Failed attempt.** Locking only the nearest 64 ancestors, and reading the others after the entry's removal was prepared. It was ten times as fast at 2,000 levels, but
[removed files that had left the tree](bug-deep-rm-unlinks-after-move.md).

**Cost.** As in 0.4.0, the locks grow with the square of the depth. The 2 million locks of 2,000 levels took 6 minutes or more on a loaded machine, so 16,400 levels would take hours. `rm -r` on a mount takes linear time.

**Tests.** The script, which ends at the first removal.
