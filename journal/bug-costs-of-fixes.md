# Behaviour that is narrower than a promise of `7691dfe`

Found by comparing the documents with those of `7691dfe`. Each test is expected to fail, and passes with `--control`.

| Promise | Behaviour | Verdict | Test |
|---|---|---|---|
| D2, F5 | The other users of a dead host's mapping get `SIGBUS` | Open. [Continuing lost commits](bug-fence-loses-sqlite-commit.md), and the servers cannot know what the host had stored | `dead-host-kills-users-of-mapping` |
| N8 | A move waits while a member of its destination is down | Open. Otherwise the source deletes three copies while only two exist | `degraded-destination-delays-move` |
| F12 | A paused waiter loses its turn after 5 s; in `7691dfe` after 0.5 s | [Fixed](bug-paused-waiter-loses-turn.md) | `paused-waiter-loses-turn` |
| F3 | An asynchronous or untraceable write with `RWF_NOAPPEND` at the kernel's end of the file is appended | Open. The kernel's request equals that of an append. The result differs only if another mount changes the size during the call | `untraceable-noappend-write-appends` |
| N6 | `stat` of a wide directory waits for every set. So does a file whose `link` or `unlink` a failed set was deciding | A limit. The exact time and the link count are records of that set, and V1 forbids a guess | `wide-directory-mtime-lags` requires the wait |
| V1 | `st_nlink` of a directory is 1 beside an undecided rename | A limit. The value means "unknown" | |
| V3 | A dead client's locks last 15 to 19 s | [F10 requires it](bug-failover-lease-waits.md#limit-a-dead-clients-locks) | |
| O19 | An evicted client's directory stream returns the entries that it has fetched, and `fsync` without a lock or stores succeeds | A limit. The entries are of a snapshot that predates the eviction, and the returned writes are durable | |

# Older open bugs that had no test

| Bug | Why it is open | Test |
|---|---|---|
| K9, a partly zeroed last frame | [The disk holds no evidence](bug-damaged-last-frame.md) | `damaged-last-frame-confirmed.zeroed` |
| K39, a client that lists only a revoked server | It has no other source of the revocation | `client-accepts-revoked-server.alone` |
| A removed file that only an `O_PATH` descriptor holds | The kernel sends no request for such an open. See [the attempts](bug-path-descriptor-goes-stale.md) | `path-descriptor-goes-stale` |
| `AT_STATX_DONT_SYNC` gives 2 PiB | The kernel sends no request, and an old size would make `sendfile` silently short | `unsynced-statx-gives-unknown-size` |
| `getxattr` of an ACL with an unmapped id | The kernel refuses such an ACL from the mount, and one without that entry would be a wrong answer | `unmapped-acl-entry-gives-einval.getfacl` |
