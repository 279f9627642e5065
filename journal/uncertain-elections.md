# `confirm-disks` needs consent, and its loss is recorded

[A fill pattern](bug-power-loss-needs-consent.md) has since ended the consent for interrupted writes.

**Problem.** Recovery took an invalid last frame with a sector of zeros for a torn write. One flipped bit in a file that ends in zeros thus
dropped an acknowledged file after `confirm-disks`. The next file got its inode number, and the third member truncated the last copy.

**Rule.** Any byte other than zero after the last valid frame may have been acknowledged. That includes a frame whose header sector is zeros,
which the prototype still missed.

| Question | Option | Result |
|---|---|---|
| What does such a frame do to a confirmation? | It blocks the election, as before | Under the new rule, a set would need a revival after an ordinary power loss |
| | The command shows it, and `--accept-data-loss` covers it | Chosen |
| Does a confirmation without such a frame need the flag? | No | A restored disk and a wholly lost write leave no trace, so that would be a guess |
| All members run, and two have such a frame | Elect, log a warning and skip ids | Chosen at first, since waiting saves nothing. But damage to both copies gave `ENOENT` and `healthy` |
| | Confirm the disks | Two confirmed members could elect without the third, which holds what a restored disk has lost |
| | A consent that covers only the frames, and keeps the election unanimous | Chosen. Some power losses under load now need an administrator |
| What does a returning member do with dropped entries? | Become `DIVERGED` | After a power loss under load, the old leader usually has unacknowledged entries, and would be rebuilt for them |
| | Save them to a file, then rejoin | Chosen. It is `DIVERGED` only if it knows that one was committed |
| How are ids skipped? | A field in every command, as for revivals | More bytes in every later entry |
| | While the election's membership entry is applied | Chosen |
| By how much? | 2^32 | Confirming the same snapshot twice would issue the same ids twice |
| | 2^32 plus a random 32 bits | Chosen. Two such histories meet only after about a billion ids. A set's 48 bits last for 40,000 skips |

The first design saved entries at the truncation. But a member that returns late is rebuilt, or has been replaced and is erased on the order of
its peers or of the store. So all three messages carry the elections, and one function guards the log.

**"All its members run" after a rack returned empty.** The command took the disk ids of live servers from the store's records. A new store
leader answers before it has recorded a server's new disk, so the old disk counted as running. A server's own answer now takes precedence.
The record is stale only if the empty server reports last, within 50 ms of another report, while the controller pauses between passes.
`confirm-disks-counts-empty-disk` now starts the servers in that order, and failed in 3 of 5 runs on 69df01d7. Polling alone, a late server alone and
pausing the store's followers never hit it. `DiskConfirmationTest` supplies the stale record.

**Two damaged last frames.** Four runs damaged both copies of an acknowledged frame: by a flipped bit or by zeros, with one or all hosts rebooted. Each gave `ENOENT`
and `healthy`, on 69df01d7 too. Commit 4e608428 made that election wait for a consent that covers only the frames. Confirming the disks would not do, since two
confirmed members could elect without the third. It was rejected at first, on the guess that most power losses under load would need an administrator.
`PowerLossTest` measures that, with 200 power losses of all members of one set for each load. A write in flight is dropped, kept, or torn by blocks or sectors, with equal probability.

| Load | Power losses that need consent |
|---|---|
| None, or one write of 4 KiB every 10 ms | 0 |
| 16 writers of 4 KiB without a pause | 3 |
| 256 such writers (not kept in the test, for its run time) | 6 |
| 8 such writers of 64 KiB | 8 |

By extrapolation, 133 saturated sets need one command after 87% or more of their power losses. No real device was measured.
A set continues alone if fewer than two frames are invalid, or if the elected log reaches the last index of their headers.

| Evidence that a write never completed | Why it is no proof (reasoned, not built) |
|---|---|
| A sector of zeros | Damage zeroes sectors too |
| A sector that still has a salted fill pattern, or an unwritten extent | A disk that acknowledges a sync from a volatile cache leaves the same. That is the likeliest cause of two damaged last writes |
| No commit record follows the frame | It proves something only if it is synced before the acknowledgement, which doubles every commit's syncs |
| The leader's log is intact and lacks the entry | Two followers commit without the leader's sync |

**Forgotten terms.** A restored disk also forgets terms, so the confirmed members reused one. In `restored-disk-forgets-terms` the absent member then
had the "more recent" log, won an election, and rolled back a file that was acknowledged *after* the confirmation. If it lost, two different entries with one
index and term passed for equal, and it saved nothing.

| A confirmation raises the term by | Result |
|---|---|
| A constant, or a random amount | A second confirmation of the same snapshot can get the same or a lower term. Ids need only differ, but terms must rise |
| 2^20 plus the wall clock in tenths of a second | Chosen. The constant covers one confirmation with any clock. Two of the same snapshot need a clock that has not gone back |

It is raised at the confirmation and not by the candidate, so every election that counts a confirmed vote has it.

**Drains and revivals** forgot the elections, so the absent member was erased with the last copy (`dropped-entries-of-former-set`, `.revived`).
The record of a removed set and the membership of a revival now keep them.

**Dropped entries that involved another set.** A confirmation started no recovery; [now it does](verdicts-recovery.md#confirmations). Both cases below were reproduced with a restored disk.

| Dropped | Effect | Remedy |
|---|---|---|
| A finished outgoing move (`confirmation-drops-move`) | Two sets claimed its slots. `fsck --repair` left that fault, and a forced recovery did not advance, so the volume stayed fenced | The set adopts the recorded move, as a revived one does. It serves before it has the layout, so a client with an older one can still write to those slots |
| Half of a rename (`confirmation-splits-rename`) | The file has two names and one link. After the removal of the old name, the new one gave `EIO` | Open. An earlier `fsck --repair` prevents it (`.repaired`) |

A recovery after every confirmation was rejected on paper. Most confirmations lose nothing, but it would evict every client, mark intact sparse files,
and stop the volume while any other set waits. The set could instead free no file until a check has passed. That is not built.
A dropped incoming move, and a handoff that the store has not recorded, were not tested.

**Replaced tests.**

| Old | New | Why |
|---|---|---|
| `LastFrameWithAnUnwrittenSectorIsNotReported` | `LastFrameWithASectorOfZerosIsReported`, `LastFrameWithAHeaderOfZerosIsReported` | It required the guess |
| `ConfirmationDoesNotCoverADamagedLastFrame` | `DamagedLastFrameIsReportedUntilTheThirdMemberReturns`, `flipped-bit-beside-zeros-confirmed`, `dropped-entries-are-saved` | Consent now covers that frame |

`restored-disk-confirmed` writes while the store and a member are down, so it has a second set as a [witness](witness-lease.md).
`torn-last-frames`, `power-loss-on-real-file-system`, the simulator and the Raft unit tests give the consent for two torn frames, and still require every acknowledged change.
`torn-last-frames` also waits for every start, and repeats the command until it succeeds: two runs confirmed the set before the store's members had started.
The tests that need a confirmation pass `--accept-data-loss`.
