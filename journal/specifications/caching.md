# Caching: specification

The rules and limits of release 0.4.0, case by case. [The manual](../../docs/caching.md) has the overview.

A client answers from a cache only under a lease. The log names the holders, so a new leader or owner recalls a lease as its predecessor would.

| Lease | Covers | Asked for | Term | Another client's change |
|---|---|---|---|---|
| Read | A directory's name or permissions; all its attributes, if it was unchanged for 1 s, or is wide and [has a sole writer](architecture.md#times-of-a-wide-directory) | From the second use | The [session](#sessions)'s | Recalls it first |
| Read | A file's name; its attributes and content | From the sixth use within pauses of 2 s, or by a sequential reader | The session's, for at most 9 s unless it is shared | Recalls it first |
| [Watch](page-cache.md#watches) | An open file's pages and size in the kernel | At `open` | 2.4 s | Returns once the holder has applied it |
| Write | Buffered writes of a file's only watcher | With the write that opens a tail. The commit that closes the tail ends it | The watch's | Recalls it first, as does a read, `stat` or `open` |

[Short leases](#short-leases) are not logged, and end before another member can lead. Popular records are leased through [proxies](#lease-proxies).

A client counts a term from when it sent the request, and a server waits 1.2 terms. One request renews all its read leases, while any is in use.
One [heartbeat](#heartbeats) a second renews all watches. `src/protocol/lease_terms.h` has the durations and their relations.

A record whose lease was just recalled is not leased again for 1 s. A set gives read leases on at most 65,536 records, each to at most 16 clients. Further ones use their proxies.

A mount's kernel caches [directory names](#names-and-attributes-in-the-kernel) and [pages](../../docs/page-cache.md) under the same leases.

## Failures

| Event | Cost |
|---|---|
| A holder dies or is cut off | A conflicting call waits at most 1.2 terms. The holder stops answering from its cache before that |
| The holder of a write lease is silent | The leader recalls the lease once its watch has expired, also without a conflict. It revokes it when the holder has been silent for 12 s, and for at least 4.8 s of the recall. The tail is then abandoned, and the file is incomplete until the holder saves its writes. The silence is logged, so a new leader waits only for the rest, and at least 1.2 terms |
| It renews the lease, but cannot save its writes | It answers each recall with the owners of its buffered chunks that it cannot reach. The lease is revoked once another such set has answered the leader for 12 s without a long queue. That time is logged too. Otherwise the call waits |
| Planned stop, [handover](replication.md#handover-and-placement) or slot handoff | Read leases stay. A change recalls the holders that the log names. It waits 1.2 terms from the takeover only for a watcher that does not answer, or has ended within the last 15 s |
| Failover | The same. A write or truncation also waits until 0.96 s after the election, because a watch is unlogged for its first 0.2 s. That excludes a file created since, and one that a mount has created or written and still has open |

A holder tells every member of a set which connection is its own, every 10 s while it renews its session or a watch there. A successor without that reaches it at its next request.

## Server requests of a mount

The kernel adds lookups and permission checks to every system call. A mount answers most of them without a server.

| For each file | Requests | Of which changes |
|---|--:|--:|
| Create, `write`, `fsync`, `close`, `rename` | 3.4 | 3 |
| `rsync -a`, as root | 6.9 | 6 |
| `tar x`, as root | 4.5 | 4 |
| `cp -a` | 3.9 | 3 |
| `git checkout` | 3.1 | 2 |
| `chmod -R` | 2.8 | 1 |
| `rm -rf` | 1.4 | 1 |

These are differences of `shoal counters` for 200 to 500 small files in narrow directories at least six levels deep, on 9 to 12 local servers. They omit the reads of a source on the mount.
A publish in a wide directory needs one more request, for the lookup of its temporary name. It needs four more if that
name has no [common pattern](architecture.md#placement), since its rename then spans two sets.

A mount without open files, locks, working directories or mounts below it sends nothing.

### Short leases

A short lease has one holder, or up to four for a file that they have looked up. It is never renewed and costs no log entry. It lasts 30 to 130 ms, and ends before another member of
its set can lead.

| Request | Its reply leases |
|---|---|
| Lookup or creation of a file | The name and the attributes. The file must have one link, at most 1 MiB, and its inode on the entry's set |
| Lookup or creation of `NAME.tmp` and the like | Also the fact that `NAME` is missing |
| A [prefetch](#names-of-waiting-threads) | The same, or the fact that the name is missing |
| Lookup of a directory that is not leased through proxies | The name |
| Read of the attributes or permissions of such a directory, if it is narrow and quiet | Its attributes and all its entries, until a read lease is logged |
| `mkdir`, or a directory's rename on one set | The new name |
| Change of a narrow directory, or a read of its attributes within 1 s of one | Its attributes and all its entries |

The holder's own changes need no recall. Concurrent changes of one record get no lease on it.

| Event | Cost |
|---|---|
| Another client changes the record | One round trip to the holder. The record gets no short lease for 1 s |
| That holder is dead or cut off | The change waits at most 156 ms |
| Failover | None |
| Planned stop, slot handoff or widening | One round trip to the holders |

### Missing names and listings

A directory is quiet after 1 s without a change. For a wide one, only the share of the name's set counts.

| Directory | Missing names | Listing |
|---|---|---|
| Narrow, with all attributes leased | From its cached listing. The client fetches that after two misses, and one more for each 128 entries | Cached, up to 4,096 entries. A popular one comes through a proxy |
| Any quiet one | A name that is looked up often, or by many clients, is leased as a file's name is | A wide one is not cached |

Creating a leased name recalls its lease first. A create that fails with `EEXIST` does not recall the name.
A client keeps about 131,000 entries of listings.

### Permission checks of a wide directory

The kernel sends the same request for `stat` and for a permission check. With a lease on the directory's attributes, the mount answers both.
Without one, the [times](architecture.md#times-of-a-wide-directory) can need every set, so the mount reads the caller's system call from `/proc`. It answers `open`,
`rename`, `mkdir` and the like from the lease on the directory's permissions. So it does a `stat` whose path only passes through the directory. Once the directory gets 32 checks a second, it asks for a lease on all attributes, at most once a second.

For these callers every permission check may be a `stat`, so each path waits for a poll of every set while other clients change the directory:

- A caller that the mount [may not trace](../../docs/mount.md#permission-to-trace), as one outside its PID namespace. Mount as root on the host to avoid that.
- A 32-bit call, or one through `io_uring`.
- A `stat` whose target is on another file system, such as overlayfs.
- A `stat` whose path has a magic link of `/proc`. For a caller with another root directory or mount namespace, also one whose relative path has an absolute link, or leaves the directory that its leading `..` components reach. Those components may not cross a mount point or start at a root directory.

### Names of waiting threads

The kernel looks up the names of a create or a rename under the directory's lock. While one thread changes a wide directory, the mount reads
the paths of the threads that wait for its lock, and fetches short leases on their last names. Those lookups then need no request under the lock.
This applies to a caller that the mount may trace, and to a path that contains the directory's name.

### Open directories and untraceable callers

A permission check of an open directory may be an `fchdir`. If the mount may not trace the caller, it therefore verifies the directory's whole path.
That adds requests for the directories of the path that are changing.

## Directory walks

`ls -l`, `du`, `find`, `tar`, `grep -r`, `cp -a`, `rm -r` and `chmod -R` list a directory and then use its entries one after the other. A mount
detects lookups in the order of the listing, of the inode numbers or of the names' bytes, and fetches the next entries in batches of up to 1,024.
It also fetches a whole unchanged narrow directory of up to 1,024 entries after a few lookups in any order, as those of `git status`.
That needs no option. [`shoal cp`, `rm` and `du`](../../docs/tree-commands.md) are faster still.

A batch has entries, attributes, extended attributes and link targets, all under [short leases](#short-leases). So a walk sees each change that was acknowledged before its call.
The mount keeps 16 bytes and the name for each of a listed directory's last 131,072 entries, for up to 15 s. If a program reads a larger directory whole before its first lookup,
the mount lists it again, and keeps up to 4 million entries.

These are not prefetched, and cost one or two requests each:

- Files with several links, files that are being written, and inodes with over 1 KiB of ACLs and extended attributes.
- Entries that another mount has used in the last 156 ms.
- Entries of a wide or large directory that was not listed, or that are visited in another order, such as that of a locale.
- The content of a file.
- Subdirectories that a program enters only after it has looked up all their siblings, as `ls -lR` does. Their files are prefetched.

## Lease proxies

Each client has one *session*, at the leader of one set: its *proxy*. Every read lease of the client depends on that session, whichever set has granted it.

```
 owner ── coverage of its slots, 4 s or more; recalls ──▶ proxy ── session; invalidation log ──▶ client
```

A set does not serve every client that uses its popular records. It leases them to the proxies, which pass them on.
A directory's records become *shared* in this way once they have had 4 distinct readers. A file's name and attributes do once their reader has changed 8 times, and with them up to 1 MiB of content.
A record stays shared until it changes.

A client's proxy is the owner of a slot that its id selects. If that slot moves, the client follows it after 30 to 90 s, which empties its cache.

### Sessions

A lease is usable for one term after the sending of the session's last renewal. That term is 0.58 s, or 1.25 s for a file or a directory's permissions that the proxy has passed on.
A known path costs a client one request after a pause of up to an hour, and 2 to 3 renewals a second while it is in use. An idle client sends none.
A proxy logs its sessions, so the first renewal after a pause of 5 to 10 s waits for a commit.

**Invariant: a record that a client may use under a lease is the committed one.**

| Rule | | Class |
|---|---|---|
| O1 | An owner logs a holder in the record's *mark* before the grant: a session with its proxy, or all proxies | `LeaseManager` |
| O2 | A record with a pending change gets no grant. The change's entry removes the mark, unless the slot has moved since the recall | |
| O3 | Marks move with their slot. A failover or a move recalls nothing | |
| O4 | A proxy renews its *coverage* at every set, for the slots that the set then owns. An owner waits for a silent proxy for 1.2 coverage terms from the latest of its last renewal before the recall, the takeover and an acquisition of slots. A renewal's reply carries the pending recalls | `CoverageLedger` |
| P1 | Before it renews a session, grants a lease or extends its coverage, a proxy invalidates each slot whose coverage would end before a session's term. It does so again when that coverage returns | `SlotCoverage` |
| P2 | A proxy appends each recall to the numbered *invalidation log* of each holder. A renewal's reply has all entries after the session's position, or else a gap or a new epoch | `SessionTable` |
| P3 | A recall waits for each holder until it has acknowledged that position, or its term as of the entry has ended. It also waits for earlier entries of the record | |
| P4 | A session is logged before its first reply, and forgotten only after its expiry. For one term, a new leader waits for the logged sessions until each has acknowledged its new epoch | |
| M1 | A gap, a new epoch or another proxy ends all leases. A reply brings a new epoch only if its request followed the start of the present one | `SessionLeases` |
| M2 | A term counts from the sending. A position is acknowledged only after the recall hooks of all earlier entries | |
| M3 | A client or proxy discards a grant if its slot is uncovered, or its record or slot was invalidated since the request | `LeaseTable` |
| R1 | Only a confirmed leader renews a session or a coverage, or acknowledges a recall. A recovery ends all coverage | |

The *coverage term* is 4 s for up to 32 sets, 5 s for 64, 7 s for 128 and 11 s for 256. It is logged, moves with the slots and never decreases.
From its first session on, a proxy renews 3 s or half a term before the end, also while the volume is idle. A leader thus gets at most about 50 renewals a second.

### Changes and failures

Before a change, the owner recalls the record from the proxies of its holders. Each pushes the entry to those sessions, and acknowledges after their next renewal.
An idle client is not waited for: the reply to its next renewal has the entry.
A new access time takes the same path, but ends no lease, and nothing waits for it. The mark has it until every proxy has acknowledged, so a new leader or owner sends it again.

| Event | Changes to leased records | Reads |
|---|---|---|
| A client dies, is cut off or is unmounted. A library client that disconnects causes no delay | Those that it holds wait up to 1.2 terms: 0.7 or 1.5 s. A rename of a directory that it uses waits [1 s more](posix.md#moved-directories), unless its connection is closed | |
| A proxy's leader fails or stops | They wait for the election. If a logged session is silent, its own and the shared records wait until 0.7 or 1.5 s after the takeover | Its clients lose their leases. After 0.25 s without a leader they ask the owners, and after 2 s they change the proxy for at least 30 s |
| An owner's leader fails, or its slot moves | No wait for a term. The successor recalls a shared record from every set | No lease ends |
| A whole set is down, or cut off from an owner | Those that it or its clients hold wait up to 1.2 coverage terms after its last renewal: 4.8 s with 32 sets, and 13.2 s with 256. After a change of leader or an acquisition of slots, that time counts from then. A change that was waiting waits only for the rest, and up to 0.25 s more | As for a failed leader |

If a proxy has not answered a read after 0.25 s, the client pings the owner, with one ping in flight for all such reads.
It reads at the owner two round trips after a quick answer, and [later after a slow one](architecture.md#overload), so a slow owner does not get every client's reads.

A client also holds the records that its proxy sent ahead, below a directory that it looked up.

An unlinked file that was shared is freed only after its whole [grace period](space.md#when-space-returns), since its set does not know who opened it.

### Heartbeats

A mount with open files on several sets renews all their [watches](page-cache.md#watches) and handles with one *heartbeat* a second to its proxy.
The proxy combines its mounts' heartbeats into one request a second for each set. If a set is silent for 0.1 s, the mounts repeat that renewal through the proxy.
A mount renews directly if it has no answer after 0.5 s (2 s from a set that was slow lately), its proxy is silent for 0.3 s or finds the set unreachable, or the set refuses the relayed renewal.
Locks, page leases and the session have their own renewals.

### Limits of proxies

| Limit | Beyond it |
|---|---|
| 32,768 shared records on a set | The set recalls those that it granted longest ago, 256 every 5 s. Meanwhile it leases further records directly |
| 16,384 records of directories that a set has leased directly | Every 5 s, it recalls those that it granted longest ago |
| 64 MiB of cache in a proxy, and 32 MiB in a client. A record counts as 1 KiB and its content | The least recently used leases end |
| 131,072 records or 1,048,576 leases that a proxy has passed on | It recalls those that it granted longest ago |
| 32 KiB of unacknowledged entries in a session's log, or about 1,500 | The session loses all leases |
| 32,768 sessions of one proxy | The longest idle lose their leases |

An owner serves each shared record once to each set. A file of over 1 MiB always comes from the sets that store it. So does a read of less than 1/16 of a file of over 256 KiB.

## Names and attributes in the kernel

The kernel asks the mount for the names and attributes of files, and for missing names, each time. The mount answers from its leases where it can.
File content has [its own rules](../../docs/page-cache.md).

| Kernel requests for a directory in a path | Its owner | Another user |
|---|--:|--:|
| Seldom used | 2 | 3 |
| Leased | 0 | 0 |
| The root, leased | 0 | 1 |

1. Only a directory's GETATTR reply has an attribute timeout. This *grant* needs leases on all its attributes and on each name of its path. An ACL is cached only during a grant.
2. `FUSE_NOTIFY_INVAL_INODE` ends a grant before the recall of one of those leases is acknowledged, before an own change, and before the first of them expires. The [guard](../../docs/caching.md#directories-in-the-kernel) sends it for a mount that stops.
3. From Linux 6.6, a LOOKUP that revalidates a directory gets an entry timeout of up to 0.4 s under leases on its name and permissions, and of 30 ms in a parent that this mount is changing.
   The timeout counts as unlimited until the caller's next request, its sleep or 10 ms of its CPU time prove that it has started. The parent's grant ends with those leases.
4. The kernel checks the parent's permissions before it uses an entry. The mount answers that check only after each cached entry has been leased, fetched or expired.

Nothing is cached under root squash, or while the mount [moves a directory](posix.md#moved-directories). No entry is cached in a directory that a caller outside the mount's pid
namespace has used. A mount has at most 253 grants, and none for a directory over 64 levels deep. A directory has at most 512 cached entries, and gets no new one for 5 s after the mount has renamed or removed a subdirectory.
In its first second, a directory's entry is not cached if other clients are changing the parent, and only after 16 walks if this mount is.

### Renames that race

The kernel reports success for a `rename`, without a request, if both names lead to one inode. That also happens when another client makes the
same rename between the kernel's two lookups. The mount then gives the destination a separate kernel inode, so the servers decide, and one caller wins.

Callers outside the mount's pid namespace have no thread id. When one finds a file under a new name, the mount first takes that directory's lock,
to rule out a rename in progress.

### Limits of cached names

| Case | Behaviour |
|---|---|
| A caller outside the mount's pid namespace finds a file that another client has renamed, while a change holds the directory's lock or the mount's root has no path | The kernel repeats the call. An `O_PATH` descriptor from that lookup gives `ESTALE`, and so can `inotify_add_watch` and a path with two such components |
| A cached directory is renamed or removed, or its permissions change, while another local call holds its parent's lock | That call waits up to 0.4 s. Entries in the parent are then not cached for 5 s |
| A caller gets no CPU after the reply with a directory's entry timeout, and another client renames or removes that directory | After 50 ms the mount unhashes the dentry, or moves it, and other calls in the parent continue. A lookup of the new name before that move waits for the caller |
| The same, if the directory's owner or mode changes instead, or this mount renames it | Calls in the parent wait for that caller |
| Two clients make the same rename with `RENAME_NOREPLACE` | The loser gets `ENOENT` or `EEXIST` |
| A lookup of a name overlaps an `open` that creates it | `/proc/PID/fd` can show the file as deleted. That is rare if the mount may trace its callers |
