# A cached read returned the padding of a former last page

CI found it once, under AddressSanitizer: `PageCacheTest.ReadsReturnNoPaddingWhileAnotherMountTruncatesAndAppends` read a zero at an earlier end of the file,
on a mount with `page_cache`. At a load average of 100 to 250 on 32 cores, that workload with 8 to 24 readers showed it about once in 50,000 appends.

## Cause

`filemap_read` and `filemap_splice_read` take a reference to a valid page, and then read the inode's size. A local file system writes appended bytes into that page.
A mount can only remove the page and then raise the size, and a reader that has the reference copies the old page up to the new size.

Three traces of the mount had the same order: the reader's own READ got a short reply while a removal waited for the page's lock, and the size rose within 3 ms.
The raise of the size leaves an invalid last page, which a reader fills synchronously, keeping its reference. From the source, it sleeps in `filemap_read_folio`
if the removal gets the lock first.

## Fix

From Linux 6.6 on, `page_cache` has no effect: direct I/O allows shared mappings there, and never uses the kernel's size.

**Cost.** Such a mount answers every `read` itself, and has the [costs of direct I/O](bug-torn-cached-read.md#cost).

**Tests.** `mount/page-cache-option-mixes-two-writes` in `tests/faults` fails without the fix. `MountTest.ThePageCacheOptionCachesReadsOnlyIfDirectIoAllowsNoMapping`
replaces the test that required cached reads. `QuietFileTest`, `CachedReadTest` and `history/expired-write-leaves-stale-pages` get their cached handles from a mount
without `CAP_SYS_PTRACE`. `programs/slow-root-call-breaks-cached-reads` also reads with `sendfile` and a mapping.

## Open

`sendfile`, `splice` and `copy_file_range` use the page cache with every handle, and so does `read` with [the remaining cached handles](bug-torn-cached-read.md#open).
`caches/sendfile-returns-padding` is the expected failure, and usually passes. Preempting the readers with a `SCHED_FIFO` thread did not force the race under `preempt=none`.

| Remedy | Why not, on paper |
|---|---|
| Store the new bytes in the old page | `fuse_notify_store` raises the size before it copies, and readers take no lock |
| Raise the size only after `POSIX_FADV_DONTNEED` has evicted the page, which proves that it has no reference | A pipe or a mapping keeps its reference for any time |
| Wait until the thread of a short READ sleeps again | A busy reader would delay every append, and a reader of a valid page sends no request |
| Repeat a short READ whose page is being removed | Continuous appends would starve it, and in one trace the reply was current |

Two leads come from reading, and neither was observed:

- With iomap reads, the source marks a page beyond the size as valid without a READ. A `sendfile` that was forced to resume after a truncation left such a page on Linux 7.3, but the next reader sent a READ for it.
- `KernelCaller::raise_size` takes a thread that is not runnable to have raised the size. It may be sleeping before that, or be invisible in another PID namespace's `/proc`.
