# The position guard failed an AIO read with an explicit offset

Under load, `PageCacheTest.NoReadIsAnsweredFromTheCacheOfAStoppedMount` got `EIO` from an AIO read at offset 0.

**Cause.** `FilePositionGuard` took a ring's descriptor without a mapping for a ring with `IORING_SETUP_NO_MMAP`, and then failed every asynchronous repetition at the file position.
But every ring is unmapped after `io_uring_setup` and before `close`, and other threads of the test were creating rings. A program with explicit offsets leaves the position at 0.

| Option | Result |
|---|---|
| Require that the ring has consumed an entry | On paper: so has a ring between `munmap` and `close` |
| Require that the caller is in `io_uring_enter` | On paper: a reread of offset 0 through such a ring still fails |
| Search the process's memory for the entry | On paper: the time grows with the resident size, and a program's own request structure can have an entry's layout |
| Fail only after reading an entry with offset -1 (chosen) | Offset -1 on such a ring silently repeats a range again, as in 69df01d7. `fdinfo` lists only unconsumed entries |

**Other failures without evidence.**

| Case | Change |
|---|---|
| A `read` after `lseek` failed beside an entry with offset -1 whose registered file was unknown | Such an entry fails no synchronous call |
| After a concurrent `munmap`, unrelated memory could be read as entries | The guard checks the mapping again before it fails a call. No test forces this race |
| A caller that was preempted for 1 s counted as asynchronous. It could get `EIO` beside an old entry, or `EBUSY`, or tear a chunk | The mount waits until the caller sleeps or has used 10 ms of CPU, for up to 30 s. No test forces this delay |

**Unchanged.**

- In a program that uses offset -1, an [old entry](bug-stale-submission-entry.md) whose descriptor number was reused can fail a repetition, also a `read` after `lseek`.
- After an unidentified overwrite, a handle's overwrites do not wait for a runnable caller. So a synchronous split write that follows an asynchronous one on the same handle can tear a chunk. Waiting would cost each write of a polling submitter 10 ms.
- `HoleSpaceChecker` treats a page fault as a store if it cannot read the caller's mappings within 1 s. That needs a full set, and the opposite default would lose stores.
- Read-ahead fails only if its thread has ended or sleeps outside FUSE, and the kernel then repeats the read.

**Tests.** `mount/unrelated-ring-fails-repeated-offset` and `mount/unmapped-ring-loses-position.explicit`. Without the variant, the latter is an expected failure on Linux 7.3.
