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

## Open

- **K76.** A change is committed, and readable, before the watchers remove their pages. `caches/load-is-older-than-completed-read` shows it. A fix needs a
  second round for each write, which removes the pages and blocks fills before the commit. A writable page lease is such a round, and the script
  passed when its writer held one. But the write then waited 11.6 s for the stopped reader, where 3 s are promised, and only 64 clients could read the file. A separate
  protocol was not built: it would block every fill for as long as a large file has an open write. The zeros beside a truncation are [fixed](bug-truncation-zeroes-spliced-bytes.md).
