# `shoal find --delete` removed files that it promises to spare

Found by models that tested the purge independently. The removal did not lock what its condition read.

| Script | Cause | Fix |
|---|---|---|
| `purge-removes-file-written-after-its-check` | A prepared `drop_link` blocked lookups, but no write, append, page lease or access time | With `locks_content` it blocks them, and shares its lock with no ordinary link step |
| `purge-removes-file-during-append` | An append beyond the first MiB changes no version until it is published | `append_pending` counts as a write in progress |
| `purge-removes-changed-hard-link` | Any version was accepted once the link count had fallen | Only the versions that the purge's own removals return are |
| `purge-continues-in-renamed-directory` | `hold_parent` does not see a rename within one parent | The step `hold_entry` locks and verifies each ancestor's name |
| `full-set-refuses-tree-removals` | `hold_parent` was admitted like a `chmod` | A hold step is never refused |
| `purge-spares-mapping-of-dead-mount` | Only a conflicting use ends a silent page lease | The purge takes the first page, which leaves the file's version as it was |

The purge also fetches a directory's permissions before its first page of matches, which can come long after it entered.

## Failed attempts

The first fix made every rename of a directory prepare a `SetParent` step, to conflict with `hold_parent`, and looked the names up while it held those locks.

- A lookup is no transaction, so nothing detected its deadlock with the rename, which took 19 to 65 s (`purge-blocks-directory-rename`).
- The step's lock blocked creates in the directory during an outage of the parent's set (`directory-rename-blocks-creates-during-outage`).
- No directory was renamed in one commit, and the simulator no longer reached the rule `RecallRenamedDirectory`.

`hold_entry` leaves renames as they were, and the usual priorities order the two transactions. Reads pass it. A widening waits for it, since that moves the entry to another lock.
`shoal rm -r` keeps `hold_parent`: a directory that is renamed within its tree is to be removed anyway.

The first fix for dead mounts replaced the match by the attributes after the fence, and so accepted every change before it. Another independent model found that it removed files that were
unmapped, written and synced after they matched (`purge-removes-file-written-after-unmapping`). The match is now never updated.

## Untouched mappings

`purge-removes-mapped-file`: FUSE does not report `mmap`, so a mapping in which no page has been touched has no page lease. For the mount it is a file that is open for reading and writing.

Every open file has a watch, though, or a proxy's lease whose recall turns it into one. So the leader polls the watchers once it has locked the content, and the purge spares a file that one has open with `O_RDWR`.
A file without watchers costs nothing. A logged watch that has expired without a release spares the file too, until its holder has been silent for 12 s (`purge-removes-file-mapped-on-stopped-mount`).
Its record stays in the log for that long, so a new leader inherits the watch, and the period starts again.

The cost: a file that is open with `O_RDWR` and not mapped is spared as well, and a silent watcher delays its removal by up to one term.

| Rejected option | Obstacle |
|---|---|
| Poll the sessions, as `ClosedFileCollector` does | The leader's log of uses is incomplete after a failover, and an answer takes 2 s, for which the file would have to stay locked |
| Notify the watchers as of a change | Applying attributes can need a read of the inode, which the purge's lock blocks |
| A writable page lease at each `open` with `O_RDWR` | Two commits for each such open, and no read leases on the file |
| Search `/proc/*/maps` on a request of the purge | Such inspections have deadlocked mounts |

## Tests

The scripts above, and the simulator's `purge-beside-changes`. It delays packets at random, while another client writes, appends, reads, links, changes modes, widens directories and renames one.
No change may be acknowledged between a match and the request that commits its removal. It does not fill a set; two of the scripts do.
