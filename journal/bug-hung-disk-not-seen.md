# A hung disk was not seen in an idle set, and blocked fsck

K86. A model that tested the storage independently wrote `storage/hung-disk-of-idle-set-is-not-seen` and `storage/hung-member-blocks-fsck`.

**Cause.** The store inferred a stall from a member's missing entries, and an idle leader logs none. Each new leader began that measurement again.
A comparison waited for as long as a member answered that it was computing.

**Fix.** Each engine watches its own disk. If its oldest job has run for 20 s, it reports for how long, whoever leads. After 10 s without a write it rewrites the superblock.
The set is then `degraded`, the member fails its comparison, and a spare replaces it after `replacement_delay` unless another member hangs too.

**Rejected.** Periodic empty entries would end the idle heartbeat interval, move the marks from which a loss is inferred, and show no hung read.

**Cost.** Two small synced writes every 10 s on an idle server. A job that needs over 20 s, such as the removal of a huge generation, makes the set `degraded` meanwhile.

**Tests.** The scripts.
