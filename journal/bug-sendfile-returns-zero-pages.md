# sendfile returned whole pages of zeros

A model that tested the mount independently found it, also on 7691dfe. It needs no fault. While another mount truncated a file, `sendfile` on a mount that
appended to it returned zeros that the file never held, in 1 to 20% of the calls of a stress test.

## Cause

After the reply to a WRITE or FALLOCATE, its caller raises the kernel's size to the end of that request (`fuse_write_update_attr`). If a truncation has
overtaken the request, that end exceeds `size_`. The next append takes its offset from there, so a loop of appends keeps the size too great.

- The raise exposed the padding of short READs.
- A READ could get newer content beyond `size_`. The next lowering then zeroed it in place, while a pipe referred to it. A trace showed that.

`record_written_end` was a wrong lead. It can restore a greater `size_`, but a short READ below `size_` is repeated, which corrects it.

## Fix

`cached_file_padding.cc` removes the pages from `size_` on before such a reply. Their READs then wait until the raise has happened and a lowering has followed.

A READ cannot always wait for the inode's lock: a direct writer locks and removes the pages of its range before and after its WRITE, and raises the size last.

| Evidence | The READ |
|---|---|
| An own thread has acquired the lock, another change has arrived, or the caller sleeps interruptibly | Is answered after a lowering |
| The writer sleeps uninterruptibly, and no READ locks a later page | The same. The writer has raised the size, or will remove the page first |
| The caller sleeps uninterruptibly otherwise, and the READ is a read-ahead | Fails, and the kernel repeats it page by page |
| None for 1 s | Fails with `EBUSY` |

An overtaken WRITE first waits up to 250 ms for the pending READs, which a loop of appends would otherwise starve.

The same stress test had stalls of 5 s. From a trace, a writer raised the size again just after a lowering's reply, whose thread then waited for the page
of a READ that waited for the lowering. `SizeLowerer` now starts another thread in that state. No test forces it.

**Cost.** Only after a truncation has overtaken a write: the waits above, and one more lowering for each READ of the last page.

**Test.** `mount/sendfile-returns-zero-pages` fails within 2 s without the fix. It replaces the expected failure of that name, whose readers overlapped growth
and so could meet [the padding race](bug-cached-read-returns-padding.md). It checks every byte, but only in the appender's own calls.

## Regression: callers that are not visible in `/proc`

A model that tested the mount independently ran it in its own PID namespace, with no fault. Loads gave `SIGBUS` after 3 s, and appends stalled for 3 to 16 s.
The state of such a caller is unknown, so the READ waited for the inode's lock. The next append held that lock, and waited for the READ's page.

**Fix.** 100 ms after its reply, such a caller is treated like a writer that sleeps uninterruptibly. A READ of the last page can wait that long.
`SizeLowerer` also restarts a lowering whose thread is not visible. With another namespace's `/proc`, the finder's script had stalls of 5 s and `SIGBUS`
in 1 of 4 runs without that, in 1 of 7 before the fix above, and in none of 21 with it. No test forces that restart.

**Test.** `mount/hidden-appender-stalls-page-faults` and its variant `own-proc` force the lock order, and fail without the fix.

**Failed attempt.** Answering after one lowering, without the wait, gave zeros in 3 of 4 runs of `mount/sendfile-returns-zero-pages.hidden-caller`.

**Open.** The timeout proves nothing. From reading, a caller that raises the size later, because it is preempted or its FALLOCATE waits for a page, still exposes zeros.
So that variant is an expected failure that usually passes, and the README lists the case.

## Limits

These come from reading:

- A writer that sleeps on a page lock of an own thread, at both checks around a lowering, counts as having raised the size.
- A mount that cannot reach the file cannot wait for the inode's lock, and ends the wait at once.
- With `page_cache` before Linux 6.6, the written pages are not removed before the reply, because the caller may hold their lock.

## Open: stalls beside `fallocate`

`mount/fallocate-beside-truncation-stalls` is the expected failure. Single calls took up to 23 s, and up to 17 s before the fix above.
The kernel ignores a smaller size during a FALLOCATE (`FUSE_I_SIZE_UNSTABLE`). So a READ beyond `size_` waits for a lowering that cannot succeed, and holds a page
for which the FALLOCATE waits: in `truncate_pagecache_range`, or through an earlier lowering in `wait_until_growth_is_safe`.

Deferring the lowering while an extending FALLOCATE runs halved the number of stalls, but turned others from 2 s into 5 s. That attempt was reverted.
Answering the READ would return zeros. Failing it at once gives `SIGBUS` where the call now succeeds late.
