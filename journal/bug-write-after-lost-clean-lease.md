# A write under a fenced page lease failed with EIO

Covers `clients3/write-after-lost-clean-lease-gives-eio`, found by a model that tested the clients independently.

A paused mount's next `write` carried the id of its fenced lease, and the refusal reached the caller. Only a writeback depends on the lost pages.

A write, append, `fallocate` or truncation now pins its pages under a new lease and repeats the refused request. Repeating the whole call could apply a chunk twice.
A renewal tells a fence from the expiry of file locks, which has the same error code. Writeback has its own call, `write_pages`, which is never repeated.

Cost: one more request after a refusal. Tests: `caches/write-after-lost-clean-lease-gives-eio`, and the scenario `change-under-fenced-lease`.
