# `rm-cannot-remove-deep-tree` (open)

Found by a model that tested release 0.4.0 independently. `shoal rm -r` removes nothing from a tree that is over 16,384 directories deep. It reports an internal protocol
limit: "invalid request: participant_count=16401 exceeds the limit of 16384". `rm -r` on a mount removes the tree.

**Promises:** T6, and docs/tree-commands.md: "Each removal locks its ancestors, so its cost grows with its depth". docs/limits.md has no limit on the depth. A runaway
recursion creates such a tree in under a minute.

**Cause, from reading:** RemovalDirectory::remove_entry (src/tools/tree/removal_directory.cc) makes every ancestor a participant of the transaction, and validate_steps
(src/server/admission/field_validation.cc) allows kMaxBatchItemCount of them.

**Proposed fix:** lock only the nearest 4,096 ancestors, and check the others as check_ancestry does. Or document the limit, and report it before the walk.

**Same mistake:** `shoal find --delete`. A `rename` of a directory to that depth gave EINVAL after 18 s (seen once).

The script ends the command at its first removal, because the whole tree would take 134 million locks. With --control, the tree is 2,000 deep. Repeated 3 of 3, control 0
of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
