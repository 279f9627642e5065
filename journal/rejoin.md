# Proof of a restarted disk

## The problem

Release 0.2.1 let two restarted members elect a leader after 5 s, unless a high-water mark refuted one of their disks. The test:
copy follower A's directory, kill follower B, write and sync 20 files, kill A, pause the leader, restore A in place, start A and B.

| Local cluster, one run each | 0.2.1 | Now |
|---|---|---|
| Configuration store up | 0 of 20 files, status healthy | The set waits for the leader; 20 of 20 |
| Configuration store down | 0 of 20 files, status healthy | The same |
| Store down, and A's host mark deleted as by a reboot | | The same |

A's first heartbeat overwrote its mark in the store's memory. That is mended, but it was not the root: every such mark lags,
so the absence of evidence proves nothing, however long one waits. The random tests had hidden this. They set the grace period
to an hour whenever they restored a snapshot.

## Where proof comes from

| Option | Verdict |
|---|---|
| None: always wait for the third member | Safe and simplest, but with one server dead, every crash or upgrade of another needs an administrator |
| Marks at the store, raised before each acknowledgement | Not built: a central server on every commit |
| The surviving leader's match index | Not built: it covers no votes, and not the leader's own restart |
| A clean-shutdown flag on the disk | A snapshot contains it too |
| systemd's file descriptor store | Not built: a local cluster has no systemd |
| **A mapped file on tmpfs** | 6 to 8 ns a write, and no system call |

The file is in `/dev/shm`, which an ordinary user can write to and which systemd's `PrivateDevices` binds into the unit. 1,000 files
take 4,000 KiB. A start scans them for deleted data directories in 3.3 to 5.3 ms. (Three runs, at a load average of 50.)

## Stale marks

| Case | Answer |
|---|---|
| The log is truncated | The mark follows it down. "Only ever raise it" would call an honest disk rolled back |
| A snapshot from before a truncation | Its log can end at a greater position and still lack the entry. So the check asks for the marked entry itself |
| A rebuild replaces the log | The entry is covered by the applied index, or by a later term |
| A vote, a discard or a revival is forgotten | The metadata record has a sequence number, and the mark names it |
| The process is killed during a write | Two copies, and one word that selects between them |
| The disk runs on another host, and an old copy starts on the first | Mark and copy match, and nothing on that host can tell |

The last case needs the peers. A start on another host has no proof, so it needs them anyway; it now counts only once they have
saved its new epoch. The boot count could not serve: it was published after the rejoin, and isolated restarts of the old copy
would overtake it. Logging the epoch in the membership was rejected, because a member could then not rejoin during another's rebuild.

Without epochs, `rollback-on-former-host` fails in 14 of 30 seeds. With every disk taken as proven, `rollback` fails in 23 of 30,
and the random scenario in 2 of 400.

## Confirmation

`confirm-disks` asks the servers directly, since the store may be waiting too. It confirms nothing where that would not help,
and no disk with evidence against it. The price of the design: a lost disk together with a reboot of another member now needs
this command, where it took 5 s.
