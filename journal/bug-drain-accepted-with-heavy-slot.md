# A drain was accepted although one slot fit no other set

**Found by** a model that tested moves independently.

**How it showed.** In `namespace/drain-accepted-with-heavy-slot` a set's data is in one directory that exceeds the free space of each other set.
`drain-set` succeeded, but the drain did not finish.

**Cause.** `SpacePlanner::check_moves_fit` assumes that all slots of a set have equal bytes.

**Fix.** The command measures the set's slots, places them by size into the space of the other sets, and refuses with the first slot that does not fit.

**Cost and limits.** It measures for at most 3 s. A slot that it does not reach, or that grows later, still shows only as a cancelled move in the status.
`namespace/drain-accepted-with-unmeasured-slot` is the expected failure. It delays the measurement with a packet filter, because the file count that takes 3 s depends on the machine.

**Test.** That script.

**A second drain** could strand the slot of a first, as a model that tested this fix independently found. The check now covers every draining set. Test: the variant `second`.
