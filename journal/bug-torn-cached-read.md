# A cached read could mix two writes

K71, found by the promise checker. A plain `read` of a file that was quiet at `open` returned old and new bytes of one chunk, as on ext4.
It is fixed, except for the callers in the table below.

**Cause.** The kernel copies cached pages a few at a time, and never tells the mount where a call ends. A mount whose clock was 3 s ahead took every file for quiet.

**Fix.** Quiet files get direct I/O too. Each reply carries its set's agreed wall time, and that decides whether a file is quiet.
The promise checker no longer uses `O_DIRECT`, and requires plain reads to be atomic.

## Open

A quiet file still gets a cached handle where a direct one would cause a worse bug.

| Caller | What direct I/O would do |
|---|---|
| Any, before Linux 6.6 | A shared mapping of an unchanged file would fail with `ENODEV` |
| After Linux 6.12, one that the mount may not trace | Its [`io_uring` reads at the file position](bug-io-uring-file-position.md) would silently repeat a range |

| Remedy | Why not, on paper |
|---|---|
| A change waits for the cached reads in progress | A GETATTR marks the start of each, but only `/proc` shows its end. A reader that waits for its buffer would block every writer |
| Serve each call from a snapshot | Its old pages would enter the shared page cache after the write has returned |
| Advance a direct handle's position through `pidfd_getfd` | A READ does not name its submission, so a stale entry would move the wrong position |

## Cost

- An earlier prototype measured small repeated reads at 36,000 a second instead of 460,000. Each `mmap` of a direct handle removes the file's pages.
- Every other program now [meets the `io_uring` bug](bug-open-guesses-io-uring-use.md) on unchanged files too.
- The [loss of a direct read into a shared mapping](bug-direct-read-into-mapping.md) now applies to unchanged source files too.

## Tests

In `tests/faults`, `mount/cached-read-mixes-two-writes` and `mount/wrong-clock-mixes-two-writes` fail without the fix. `mount/io-uring-reads-quiet-file.untraceable` checks the
second row, and `mount/untraceable-read-mixes-two-writes` is its expected failure.

`QuietFileTest`, `CachedReadTest` and `history/expired-write-leaves-stale-pages` mount without `CAP_SYS_PTRACE`,
and require with `mincore` that their reads are cached.
