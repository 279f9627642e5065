# A partitioned rack counts as an overload (open)

**Found by** a model that tested recent fixes independently: `partitioned-rack-counts-as-overload`.

**How it showed.** The link from 11 mounts to one idle, healthy set dropped packets over 300 bytes. One of them had unsaved changes for that set, and was not fenced after 11 to 14 s. Another client's read timed out after 75 s.
It also showed with 4 mounts. With a limit of 1,000 bytes the read took 27 s, and with 1,400 bytes 14 s, so the fault must affect handshakes.

**Cause.** The partition itself stalls eight handshakes. `measure_handshake_delay` takes them for a queue, so the set's pings have `is_contended` for as long as the fault lasts.
For mapped pages this is a regression of [the rule that a queue is no partition](bug-overload-counts-as-partition.md), before which the read took 14 s.
With a write lease, the read timed out before that rule too. That second cause is unknown: the set's leader handed over twice in the runs whose logs were read.

**No fix was tried.** It was found during the checks of release 0.5.0. The rule stays, because without it a burst can lose a live holder's stores, while this bug causes a wait and a timeout.

**Tests.** `stress/partitioned-rack-counts-as-overload` and `.buffered` are expected failures.
