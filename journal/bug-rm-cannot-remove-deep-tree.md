# `shoal rm` removed nothing from a tree of over 16,384 levels

Found by a model that tested release 0.4.0 independently: `rm-cannot-remove-deep-tree`. It printed `participant_count=16401 exceeds the limit of 16384`. `shoal find --delete` had the same limit.

**Cause.** A removal locks all its ancestors within the tree, so that it cannot follow a directory that was moved out. Each is a participant of the transaction.

**Fix.** It locks the nearest 64. With more ancestors it first prepares the entry's removal, then reads their parent ids in batches, and then commits.
A prepared entry is locked, so whoever moves an ancestor after that read cannot find the entry any more: the removal counts as earlier than the move.
`find --delete` must also notice renames within a directory. It locks the nearest 16,000 names, and looks up the others just before its transaction.

**Failed attempt.** The same bound of 16,000 locks for `rm`. It passed this script, which ends at the first removal, but the 2 million locks of 2,000 levels
took 365 s on a loaded machine, so 16,400 levels would have taken hours. Locking only 4,096, as the finder proposed, would not have changed that.

**Cost.** The reads still grow with the square of the depth: on a loaded machine 2,000 levels took 38 s, and one run on 16,400 levels was ended unfinished after 20 minutes.
They are not one atomic read: two moves within their milliseconds, one of which returns a directory to its former parent,
could pass them. A snapshot between a move and the commit can still have the entry. A purge can remove one file after the move of an ancestor over 16,000 levels above it.

**Not changed.** The `rename` of a directory to a depth over 16,384 fails, since it locks all ancestors to exclude a cycle.

**Tests.** The script, and `rm-unlinks-in-moved-directory.deep`.
