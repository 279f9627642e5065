# Projects and quotas

## Problem

An administrator could neither limit a directory tree nor learn who had filled the volume, short of a walk: about 87 minutes for 3 billion files.
A publish is one commit on one set, and had to stay that. So no operation may update ancestors or ask another server.

## Decisions

An inode gets its project at its creation and keeps it. Usage is then a sum over inodes, which the inode's own set can keep in the same commit.

| Question | Chosen | Rejected, by reasoning unless it has a figure |
|---|---|---|
| Where rows are updated | In `put_inode` and `remove_inode`, which have the parsed inode and return at once outside projects | A `ForwardingStore`, which would parse every inode of every volume |
| Sums | In memory on every replica, from rows keyed by slot first. A handoff reads only the moved slots' rows, and a new leader answers at once | A scan by each new leader, which races with changes. A stored sum for the set, which costs another index write and counts a move's copy twice |
| How a set learns of a full project | It asks: growth needs a reply of the last 2 s | A push from the home, which needs the same timeout for lost pushes |
| Overshoot | Bounded in time, with earlier reports near the limit | Allowances for each set. They give no overshoot, but an idle or failed set holds headroom that others need, and a failover must recover them |
| Refusal | Only after a poll of all sets that began after the request arrived | From the last status, which refuses a write just after an `rm` on another set, or while a move is counted twice |
| Unlinked files | Charged until freed. A write that fits without them waits up to 40 s | Uncharged at the unlink, with which open temporary files escape the quota |
| A chunk's project | In its record | In its key. Only confined credentials need that, and every read would have to carry the project |
| The project of an inode away from its entry, and of a parallel rename | The client's guess from the directory, which the entry's step verifies. A wrong guess costs one more attempt | A lookup first, which adds a request |
| Lost names | A recovery puts them in `/lost+found` with their project | A `lost+found` in each project, whose root may be lost too |

Each report states how many slots it covers. A sum other than 65,536 shows a missing or outdated share, and makes the home poll.
That one rule covers failovers, moves, drains and new projects.

## Wrong guesses

- "A mount of a project only replaces the root's id." The mount also recognized its own root by the inode number 1, so it could not follow a directory that another client had moved, and gave `ESTALE`.
- "Usage is exact once a call has returned." The inode of a `mkdir` is stored by a resolution, up to 200 ms later, so `project list` missed it. A set now waits for the earlier intents before it answers.
  A wait of 400 ms was another guess: a stalled client sends no resolution, and the listing was silently short. The set now starts the recovery, and marks its answer as incomplete if an intent outlasts 2.5 s.
- "Files are freed 6 s after `rm`, so a write needs to wait only 10 s." A file whose name was looked up through a proxy takes the whole grace period of 34 s, and two mounts with one reader were enough for that.
  `dd`, `cmp`, `rm`, `dd` then gave `EDQUOT` in an empty project. The wait is now that of a full volume. Its cost: a quota that an open unlinked file fills is reported after 40 s.
- "Only the destination of a rename needs to check the project." In a parallel rename the client supplies the entry, and one from a listing has no project, so a file could leave its project. The source now verifies it; the simulator shows the escape without `VerifyRenamedProject`.

## Measurements

Overshoot, through mounts on a loaded host:

| Load | Limit | Usage at the last `EDQUOT` |
|---|--:|--:|
| Six `dd` streams on two mounts, three sets | 400 MiB | 400 MiB in both runs |
| 16 processes that create empty files as fast as they can, three sets | 4,000 files | 4,013 and 4,029 |
| Four paced publishers during growth and a failover of the home | 1,500 files | 1,502 to 1,503 |
| Simulator: three writers, without the other sets' usage | 500 files | 1,937 |
| Simulator: three writers and no home, without the expiry of its reply | 800 files | 2,116 |

The main job (`shoal bench mixed`, two sets, two mounts), alternately outside every project and under a quota. The host's load average was 80 to 150 on 32 cores,
so the spread between runs exceeds any difference, and only the counts and the profile are reliable. The build before projects was not compared.

| Figure | No project | Quota |
|---|--:|--:|
| Publishes a second, closed loop | 624, 782, 698 | 786, 680, 602 |
| Server CPU at 600 publishes a second, in s | 7.5, 6.4, 7.9 | 7.7, 7.3, 7.5 |
| Requests in those runs | 35,100 to 37,100 | 36,100 to 37,300, of which 22 to 24 are reports |
| Servers' profile samples in functions of projects, which omits the index's later work on rows | 0.5% | 1.8% |

With 645,749 files in one project, `shoal project usage --by user` took 60 ms, and `shoal project list` 74 ms after a restart of all servers.
