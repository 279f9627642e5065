# Recovery and fsck: specification

The rules and limits of release 0.4.0, case by case. [The manual](../../docs/recovery.md) has the overview.

## Former members

A disk that returns is refused by the survivor and silenced by the configuration store, and is erased
once the set is rebuilt. A disk that the store has silenced stays so after a restart.

Two such disks that reach neither could elect a leader of their own. So a leader serves clients only within 25 s of a proof that it has missed no recovery:

- all three of its members have answered it, or
- the store has answered its heartbeat, or
- another set whose three members answer knows of no later recovery.

A set that lacks a member therefore stops while it reaches neither the store nor a complete set. After a revival, the recovery takes at least 31 s, so that such proofs expire.
If all three members of a set that had no survivor return, they serve until the store or another set answers them; step 1 prevents that.

### Repairs

No repair frees a file. The configuration leader logs each one in a line with `recovery:`.

| Fault | Repair |
|---|---|
| A file has fewer names than links | It gets the names `/lost+found/INODE`, `INODE.1` and so on |
| A file has more names than links | If intact sets hold its inode and a name for each link, its names on revived sets are removed. Otherwise its link count is raised, also from 0 |
| A directory has no name, or is its own ancestor | It moves to `/lost+found/INODE` |
| A directory has several names, or one outside its parent | It keeps one, preferring a name that is reachable from the root and then that in its parent. Its parent id is corrected |
| A wide directory is lost, but other sets have entries of it | It is created again, with mode 0700 and the first owner of the root directory |
| A directory is narrow again, but other sets have entries of it | Those entries are removed. Files that have no other name go to `/lost+found` |

`/lost+found` is created with mode 0700 and the owner of the root directory. If other users can access an existing one, the repair uses `/lost+found.1` instead.
The repair may use a full set's reserve. If that is exhausted, files stay without a name: free space, then run `shoal fsck --repair`.

### Faults

Every fault of a named file or directory is listed, with its paths. Other faults are listed among the first 1,000. All are counted.
A scrub names the files, or for history the projects, of the first 10,000 damaged blobs of each server.

| Kind | Broken invariant |
|---|---|
| `slot_ownership` | Each slot has exactly one owner, which is the one that the configuration records, or the destination of its handoff |
| `malformed_record` | Records decode, names are valid, and extents are sorted, disjoint and within their chunk |
| `misplaced_record` | Each entry, inode, chunk and intent is stored in the slot that placement gives it |
| `id_counter` | No inode or blob has an id that its set could issue again |
| `missing_inode`, `file_type` | The root exists, and each entry names an inode of the entry's type |
| `link_count` | A file has as many entries as its link count. A directory has one, and the root none |
| `parent` | A directory's entry is in its parent |
| `unreachable_directory` | Each directory can be reached from the root |
| `missing_directory` | Each entry belongs to a directory that exists |
| `entry_table` | A narrow directory has no wide entries, and a wide directory no narrow ones |
| `entry_count` | A narrow directory has as many entries as it counts |
| `missing_blob`, `short_blob` | Each extent lies within a blob |
| `blob_reference_count` | Each blob belongs to exactly one chunk |
| `unreserved_chunk` | Each chunk lies in a range that its inode has reserved |
| `inconsistent_content` | No chunk has a later data epoch than its inode |
| `suspect_content` | No file is [marked as suspect](../../docs/recovery.md#suspect-files) |
| `incomplete_file` | Lists each [incomplete file](../../docs/caching.md#incomplete-files). It does not count as a fault |
| `suspect_project` | No project's home may have lost a change of its limits or snapshots |
| `history` | The [versions](../../docs/snapshots.md#faults) that snapshots need are indexed and disjoint, and have their blobs |
| `missing_orphan_record` | An inode without links has the record that leads to its removal |
| `project_id` | The entries and the chunks of an inode have its [project](../../docs/projects.md) |
| `project_usage` | The stored usage of each slot equals the sum over its inodes, and exactly the roots of projects have project records |
| `stalled_operation` | A transaction, an aborted widening or a handoff that hides the state of an object finishes within the timeout |
| `replica_mismatch` | The members of each set, and of the configuration store, have the same digest at one log index. A member that differs from the majority is [taken out of service](replication.md#divergence) |
| `replica_unavailable` | Each running member computes that digest, and with `--scrub` finds its data intact |

Chunks of a removed file (`leaked_chunk_count`) are reported but are no fault: the leaders free them in the background.
