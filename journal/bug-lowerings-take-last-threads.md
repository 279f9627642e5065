# Lowerings of sizes deadlocked at a limit on threads

Covers `clients3/lowerings-take-last-threads`, found by a model that tested the clients independently.

Another client truncated 40 files that were open on a mount with four spare threads. Each lowering held one thread and waited for a second, so none ended.
`fstat` hung, and the other client's writes timed out.

A lowering that cannot start its second thread now causes the GETATTR itself. Cost: if that call waits for a locked page, the size is not observed meanwhile,
and the lowering counts as unconfirmed after 2 s.

The sentinel's writer still waits for its thread. By the code, at most two such calls run at once, and their callers have timeouts. Failing them instead would turn a short
lack of threads into `SIGBUS`. Test: `mount/lowerings-take-last-threads`.
