# A mount kept its write leases after a clean exit

A model that tested buffered writes independently found it.

A mount with an open, written file got `SIGTERM`, saved the writes and exited with 0. Other clients then waited 12 s for the file.
`FileWatches::abandon_watches` lets the watches expire, because the kernel may still have pages, and the write leases expired with them.
It now releases the write lease of each file without buffered writes, and keeps the watch.

The test is `sigterm-keeps-write-lease`. `sigterm-understates-write-behind-write` of the same model checks [the count of a write at the exit](bug-count-omits-gathered-bytes.md) without `O_APPEND`.
