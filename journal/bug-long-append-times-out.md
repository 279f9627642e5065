# A long append timed out on a slow link, and a killed one kept its space

Found by a model that tested the atomic append of a mount independently. For a mount the timeout was a regression, since 0.2 sent one MiB at a time.

| Test | Cause | Fix |
|---|---|---|
| `mount/long-append-times-out-on-slow-link` | 16 chunk requests shared the link, and each had its own timeout | The first batch is one chunk. The batch size doubles while a batch takes under 0.5 s, and halves above 1 s. The first failed batch ends the attempt |
| `mount/slow-append-restarts-beside-writers` | The turn had a fixed length, a writer cancelled it after 2 s, and the timeout counted from the start of the call | The client sends `RenewAppend` while its batches complete. Appends and reservations that wait behind it get a logged `kConflict`, and start a new request. A completed batch restarts the timeout |
| `storage/killed-appender-keeps-space` | Only the file's next change cancelled a pending append | A pending append has a `kTruncated` record, and the leader cancels it after 10 s without a renewal. That includes a refused batch of the leader |

**Rejected on paper.** Staging the content at the inode's leader needs 64 MiB of its memory for each appender. Renewing for as long as the client lives would
let one that cannot reach a chunk's set block the file for `request_timeout`.

**Cost.** One request and one field in wire version 4 and disk format 4. Each append epoch writes and removes an index record. An append of 64 MiB takes
8 batches in sequence. Other appends, and writes beyond the first MiB, wait for the whole transfer, as behind the inode lock of a local file system.

**Limits.** An `fallocate` that extends the file, a write or truncation under a page lease or a new leader still cancels an append, which is then sent again.
After 8 cancellations its batches no longer restart the timeout.
Other truncations are now deferred too, and the variant `truncate` of the second test passes. Their `kConflict` can also mean another owner, but the caller repeats the request in both cases.
An append that was pending in formats 1 to 3 has no record, and ends with the file's next such change.

**Open: page leases.** A model that tested the mount independently found `mount/long-append-fails-beside-cached-pages`. `sendfile` through an `O_RDWR` descriptor takes a writable page lease,
so each overwrite by that mount cancels the append. Deferring reservations under a page lease too made the script pass, but the deferred write keeps its page pinned: a third mount's
`pread` of that page then gave `ETIMEDOUT` after 10 s, where it otherwise takes about 2 s. That attempt was reverted. A fix must release the pin while the write is deferred, and exempt writeback.
In the variant `append` the short append times out instead, from reading because the long append pins the end of the file. Both are expected to fail.
