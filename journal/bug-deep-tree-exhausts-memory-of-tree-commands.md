# `deep-tree-exhausts-memory-of-tree-commands` (open)

Found by a model that tested release 0.4.0 independently. The memory of `shoal find`, `du` and `rm` grows with the square of a tree's depth. One chain of 2,000
directories with names of 250 bytes, which any user can create in seconds, takes 1.5 GiB. 3,000 took 3.3 GiB, so 20,000 would take about 145 GiB. GNU find walks the same
tree on a mount in 32 MiB. So one runaway recursive copy makes the nightly purge of the whole tree fail, or invokes the out-of-memory killer on the administrator's host.

**Promises:** T8 and T2 (docs/tree-commands.md: "An entry's error is printed with its path, the command continues"). docs/limits.md has no limit on the depth, and
docs/tree-commands.md names only hard links as a use of memory.

**Trigger:** plain use with an unusual tree. The commands run with a limit of 1 GiB on their data, as in a job's slot.

**Cause, from reading:** each open level keeps about three copies of its whole path: the parameter `path` of TreeWalk::visit_entry and Visits::path
(src/tools/tree/tree_walk.cc), and a copy in the frame of start_visit or in the visitor (SearchVisitor::path_).

**Proposed fix:** keep a name and a pointer to the parent for each level, and join the path only for output.

**Same mistake:** DiffVisitor::path_ (src/tools/tree/snapshot_diff.cc), and `shoal cp`, which use the same walk.

With --control, the same directories are siblings. Repeated 3 of 3, control 0 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
