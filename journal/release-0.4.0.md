# Checks of release 0.4.0

The machine had 32 cores, Linux 7.3 and a load average of 110 to 240. Servers ran on tmpfs, so no run tests a power loss.

## The library's ABI

Since `69df01d7`, `shoal.h` has gained one function and two flags of `shoal_open`, and lost nothing. The soname stays `libshoal.so.0`.
That release's `examples/publish.c`, compiled with its header and linked against its library, published and verified 100 files through the new library.
The `--help` of every command and the metrics page have no option, command or metric less.

## Upgrade from 0.3.0

The programs of `69df01d7` served six writers on two mounts, with two or three sets and a widening threshold of 64. The operations were creates, writes of 1 byte to 4 MiB,
appends, truncations, renames of files and directories, hard and symbolic links, removals, `chmod`, `chown`, `utimensat` and extended attributes. One file was locked, and one open and unlinked
(in the last 11 runs). Each acknowledged operation was repeated on a local tmpfs. After 0.5 to 55 s, every server and mount got `SIGKILL`, and 0.4.0 was started as the changelog says.

Each writer's tree had to equal its local copy before or after its one interrupted operation: names, modes, owners, link counts, shared inodes, set times, extended attributes and content.
An interrupted write could be partial. Then followed more load, the end of the rebalance, a second comparison, `fsck --scrub` and the removal of everything.
The last 11 runs also took a snapshot of the upgraded files, compared it after the removal, and took the old lock. A control run with one flipped bit and one removed name failed, as it should.

All 20 runs passed, with 54,860 acknowledged operations and 11,472 names from 0.3.0. `status --check` passed 1.1 to 3.1 s after an undisturbed start.

| State at the kill, or variant | Runs |
|---|--:|
| Only the load | 2 |
| One member of each set paused for 6 s | 1 |
| A finished growth | 1 |
| A growth or drain that was copying. One had no host marks, as after a reboot, and five more kills, each 0.05 to 1.2 s after a start of 0.4.0 | 3 |
| A growth or drain within milliseconds of its first finished move | 2 |
| A growth or drain with the store paused, so that it could not record a handoff. Two also had a paused member | 3 |
| A planned stop during a growth | 1 |
| The former leader of each set and one configuration server stayed down while 0.4.0 served a load | 1 |
| A set that 0.3.0 had revived and not repaired. One also had a growth and five more kills | 2 |
| The mistakes below | 4 |

| Mistake | Result |
|---|---|
| A new mount or `shoal status` with old servers, and the reverse | Exit code 1 within 10 s: "it has stopped, or its release does not use wire version N" |
| An old mount stays mounted | Reads, writes and `mkdir` give `ETIMEDOUT`, and its log has that message. The file is unchanged |
| A rolling upgrade under load | The upgraded server shows as down and logs that message. `safe-to-stop` refuses the set's second member. Going on regardless lost nothing |
| A downgrade | Every server exits with 2: "data directory has format_version=5, expected 1 to 4". No file changed |
| ext4 without a journal | Every server exits with 2 and names the `tune2fs` command. No file changed. After that command the upgrade passed |

The runs with old clients also restored a configuration backup of 0.3.0 into an empty store of 0.4.0.

**A wrong guess.** The first run "during a growth" was none: 125 MiB moved in 1.4 s, before the kill. Later runs limited the rate, or waited for a line of the store's log.

Formats 1 to 3 were checked only through their fixtures, which end with a crash but have no load. `LogReplayTest` already replayed the log of `69df01d7` ([log-replay-test.md](log-replay-test.md)).
Both kinds of fixture now exist for 0.4.0. The test of the checksum migration leaves that one out, since its records have checksums from the start.

## Conformance suites

| Suite | Result on the code of `86262c64` |
|---|---|
| pjdfstest | All 8,798 checks passed, in 351 s |
| xfstests, quick generic group | 169 passed and 462 were skipped. The five documented tests failed, each for its documented cause: 003, 394, 504, 564 and 568 |

Both ran on two sets, with `fuseblk`, buffered writes and the read cache, and `fsck` was clean afterwards. The slowest tests were 346 (500 s), 129 (364 s) and 748 (302 s).

xfstests shared the machine, so `sync` was replaced with `syncfs` of its two mounts, and its writes to `drop_caches` went to `/dev/null`. That weakens 086, 391 and `fsx`'s reopening.
It could not write to the kernel's log, and so skipped 402, 808 and 810. That log had no warning afterwards.
Not run: the `swap` group, 460, 581, 597 and 598, which change the host's settings, and 069, which takes an hour.

## After the last fixes

These ran on `162575a9`, at a load average of 60 to 180. One later change of the source swaps two statements, for the failed seed below.

| Check | Result |
|---|---|
| pjdfstest | All 8,798 checks passed |
| xfstests, quick generic group, modified as above | 169 passed, and the same five failed |
| Upgrade from 0.3.0 | 13 of 13 runs passed |
| New random seeds, from 9,200,001 | One of the first 49,600 failed. Earlier commits of this release passed 73,400 others |

Seed 9201289 reported unequal write checksums, but no replica had diverged. A leader that was cut off and already deposed compared a widening's copy with its outdated `entry_count`,
and counted the difference as an inconsistency. It now reports only after it has committed the widening's abort, which a deposed leader cannot. The seed passes. No directed scenario forces that case.

`scripts/write-log-fixture.sh` wrote an already trimmed, unusable log in one of four runs, without an error. Run `LogReplayTest` after it.
