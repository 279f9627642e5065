# The repair moved a directory with a valid path to `/lost+found`

**Found by** a model that read the code.

**How it showed.** In the simulator the path gave `ENOENT` after the repair, in two cases:

- A rolled-back parent id closed a cycle, although every directory had a path. A client's renames deferred the correction of that id.
- A client moved a directory out of a real cycle, between the check and the repair.

**Cause.** The repair broke each cycle of parent ids after any pass that had changed nothing, and with a plain rename.

**Fix.** It needs a complete check that found no misnamed directory, and that has seen all names of each directory in the cycle. The cycle is then one of names.
The transaction that moves the directory locks the parent id of every member, and aborts unless they still form the cycle.

**Cost.** One more step for each member. If clients keep the check inconclusive, the repair fails and leaves the cycle, as it does for other faults.

**Tests.** The scenarios `repair-of-reachable-cycle` and `rename-before-cycle-repair`.
