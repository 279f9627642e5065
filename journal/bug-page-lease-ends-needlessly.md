# Scattered recalls and timeouts ended a whole page lease

Covers `mount/scattered-reads-stall-mapped-file`, found by a model that tested the mount independently, and two leads from a model that checked histories.

**Scattered reads.** 256 one-byte reads by another mount split a lease into 512 bounds, which ended it. The kernel then wrote back 48 MiB with one commit for
each page, and the holder's `pread` took that for a deadlock and failed with `EBUSY`. A writable lease now releases its smallest range while it has over 128.
A read or write takes a removal for a deadlock only after 15 s without a pin, and each writeback pins its page. Cost: one more commit for each recall beyond 128 ranges.
The script passes, and the scenario `scattered-recalls` fails without the fix. A truncation still writes back page by page, which is slow but correct.

**A timed-out request counted as a lost lease: fixed.** The client refused the writeback of pages that it still held. A timed-out acquisition now changes
nothing. After another timed-out change the lease ends, and its pages are written back. The scenario `page-request-timeout` fails without the fix.
A writeback that itself reaches `request_timeout` still fails, and `msync` reports it.

**A recalled lease is renewed without limit: a limit.** By the code, other clients wait until the holder's writeback succeeds or times out, or fail with `ETIMEDOUT`.
They get no old content. Fencing a live holder would lose its stores.
