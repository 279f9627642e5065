# After a failover in a handoff, the destination freed open files

Found by a model that tested the namespace independently: `namespace/failover-in-handoff-forgets-openers`. A holder that paused for 10 s lost its file.

**Cause.** The source's new leader exported its empty log of file uses as complete.

**Fix.** Only the leader that logged the handoff exports the uses, and only within 2 s of it, since it gets no renewals afterwards. Otherwise the
destination gives every moved file the whole grace period. This covers a planned handover and a long handoff too.

**Cost.** After such a handoff, closed files are freed after 34 s instead of 6 s.

**Tests.** The script, and the scenario `failover-in-handoff`.
