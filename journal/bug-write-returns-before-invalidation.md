# A write returned while a watching mount had the old pages

Covers `caches/write-returns-before-invalidation`, `caches/unlisted-watch-on-new-file` and K76.
A model that tested the caches independently found the two scripts' bugs.

| Symptom | Cause | Fix | Simulator scenario |
|---|---|---|---|
| A healthy mount that needed over 2.9 s to remove a file's pages served them after the write | The leader waited only for the term that the watch had at the change. The mount kept renewing, so its watchdog did not act | The wait ends with the acknowledgement, with the expiry of the latest renewal, or with `ETIMEDOUT`. A session that renews while a new leader waits for unknown watchers joins the wait | `slow-watcher` |
| After a change of leader, `sendfile` missed a new file's first write | The leader assumed that only the creator had an unlisted watch. A second `open` got one too | The exception is deleted, with the refusal of watches. Only a file created after the takeover skips the wait | `handover-during-publish` |
| From an audit: a creator could adopt a watch that had ended | A bounded cache could evict the record of a notification that overtook the create's reply | A grant that is older than the last such notification is not adopted | `overtaken-creation-watch` |

Each scenario fails with 5 of 5 seeds without its fix, and the first two scripts pass. `handover-during-publish` used to require that the
write waits for no watch, which is the deleted exception. It now requires that a cut-off watcher has no old size.

## Cost

- A write waits for its slowest live watcher, also while a page fault there waits for a set that is down. A modified client, also a read-only one,
  can make the writes of a file time out by renewing without acknowledging.
- The first write of a file that was created just before a failover or handoff waits until 1 s after it.

## Left open, and later fixed by [page permits](page-permits.md)

- **K76.** A change is committed, and readable, before the watchers remove their pages. `caches/load-is-older-than-completed-read` shows it. A fix needs a
  second round for each write, which removes the pages and blocks fills before the commit. A writable page lease is such a round, and the script
  passed when its writer held one. But the write then waited 11.6 s for the stopped reader, where 3 s are promised, and only 64 clients could read the file. A separate
  protocol was not built: it would block every fill for as long as a large file has an open write. The zeros beside a truncation are [fixed](bug-truncation-zeroes-spliced-bytes.md).

### Second attempt for K76: readers wait

In a prototype, the leader withheld the reply to each read of a first chunk until every other watcher had acknowledged the file's pending notifications.
The script passed, and so did its variant `mapped-reader`, in which a load sees the new bytes first. It was discarded for a deadlock:
a fill locks its page and waits for another mount's removal, which waits for that mount's own fill. Only the removal's timeout of 1 s ends that.

| 10 s of one-byte writes, beside mounts that load the byte | Writes | Longest write | Writes over 0.9 s |
|---|--:|--:|--:|
| 2 mounts, unchanged code | 8,193 | 8 ms | 0 |
| 2 mounts, prototype | 5,576 | 1.06 s | 1 |
| 3 mounts, prototype | 693 | 2.06 s | 7 |

| Continuation | Obstacle, on paper |
|---|---|
| Only direct reads wait | Two loads still disagree, and the promise checker reports that too |
| A removal skips a waiting fill, which starts again | Concurrent writers starve a page fault |
| Later chunks | They change before any notification, so each read needs a further request to the inode's leader, and a notification of its own during an open write |
| A new leader | It does not know the unfinished notifications, so reads of recently changed files would wait for up to 2.9 s |
| Remove the pages before the commit | The kernel's size cannot be invalidated, so appends keep the bug |
