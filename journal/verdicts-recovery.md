# Verdicts on the known issues of revivals, restores and fsck

[recovery-job.md](recovery-job.md) has the design, and the changes to these tests.

| Row | Test | Verdict | Evidence |
|---|---|---|---|
| A lost overwrite is not reported | `fsck-omits-lost-overwrite` | Clear error | Exactly the overwritten files give `EIO`, with their inodes on either set |
| A set loses three disks | `lost-set-blocks-volume` | Fixed | Passes, also if the set had the root directory |
| A set misses another's revival | `isolated-set-misses-revival` | Fixed | The second name is not served before the link count is raised |
| A revival goes uncounted | `lost-revivals-reuse-inodes`, `revival-with-high-id-counter` | Fixed, with one case open | Freeing no longer depends on a count. New ids exceed every id that a record names, and start at a random offset below 2^33. Open: a release before 0.3.0 revived a set that was then drained. No record of that remains, so no recovery starts by itself |
| A file changes before `fsck` | `fsck-omits-changed-files` | Fixed | The mark precedes every client, and writes keep it |
| A release before 0.3.0 zeroed files | `fsck-omits-earlier-revival` | Fixed | The upgrade's recovery checks the blocks of every large file. It does not run if 0.3.0 has repaired the volume since |
| A timed-out write is reported | `fsck-suspects-timed-out-write` | Fixed | Only acknowledged writes count, if the inode's set is intact |
| A full volume refuses the repair | `full-volume-refuses-repair` | Fixed | The recovery may use the reserve |
| The status asks for a repair after 8 revivals | `revival-with-high-id-counter` | Fixed | That warning and the adoption of counts are gone |
| A restore waits for a lost set without slots | `restore-waits-for-empty-set` | Fixed | The unchanged test passes |
| A revived source waits for its destination | `revived-source-waits-for-destination` | Clear error | Every recovery needs every set, and the status names the missing one |
| A revival undoes half of a rename | `revival-splits-rename` | No fix is possible | Rename `a` on the intact set to `b`, or to `c`, on the revived one. Once the transaction's records are collected, every surviving disk is the same in both histories, so no server can restore the name. The file is in `/lost+found`, and a directory has one name before any client is served |
| An intact file with an emptied block is reported | `fsck-suspects-intact-files` | Fixed for revivals | The write time and the epoch of an existing chunk show every loss. A check of all files has no time to compare with, so there it stays a spurious `EIO` that `--accept` ends |
| A lost write leaves a published file empty | `revival-publishes-empty-file` | Clear error | The library and the mount give `EIO` |
| Two former members confirm writes | `isolated-former-members-confirm-writes`, `revival-beside-running-members` | Fixed | See [witness-lease.md](witness-lease.md) |
| All three former members confirm writes | None | No fix is possible within P6 | A complete set that reaches only one client has the same inputs whether the store and the other sets are down, when it must serve, or have revived it |
| A lost change involved no other set | None | No fix is possible | Overwrite a small file on the lost members, or do not. Every surviving disk is the same |
