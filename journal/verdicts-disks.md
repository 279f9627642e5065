# Verdicts: disks, confirmations and memory

| Row | Test | Verdict | Evidence |
|---|---|---|---|
| A disk zeroes part of its last log write | `damaged-last-frame-confirmed.zeroed`, `flipped-bit-beside-zeros-confirmed`, `dropped-entries-are-saved` | Turned into a clear error | The first two lost a file before. The command now names the invalid write and refuses. With consent, the absent member saves the change |
| A restored disk is confirmed | `restored-disk-confirmed` | No fix is possible | Histories 1 and 2 below. The command needs consent, ids are skipped, and the absent member saves what its log has |
| A virtual machine is restored with its memory, and no running server has a later mark of it | None | No fix is possible | Histories 3 and 4 below |
| The same, but the store or a running member has a later mark | `StoreRefutesARestoredProcessWhoseLogHasPassedItsMark`, `PeerRefutesARestoredProcessBeforeAnElection` | Turned into a clear error, from the mark's arrival | [Below](#a-restored-process) |
| The same, but only the store's mark of another member is later | `MarkOfAnAbsentMemberRefutesARestoredLeader` | Turned into a clear error, in part | The leader diverges if its log lacks that entry. Open if its log has passed the index in the same term before the mark arrives, or if the set has had a confirmation or a revival, whose accepted loss such a mark can show |
| Both copies of a last log write are damaged at a reboot, and the third member lacks it | `two-damaged-last-frames` | Turned into a clear error | It gave `ENOENT` before. Histories 5 and 6 below now both [wait for consent](uncertain-elections.md) |
| A leader's state differs: a record's value, a buffered key, cached content, a cached log entry | `diverged-leader-serves-reads`, `flipped-bit-in-leader-memory` and `.name`, `flipped-log-entry-is-replicated` | Fixed | They gave a wrong attribute, wrong content, `ENOENT` and a disputed set before |
| A leader's state differs: written content | `flipped-payload-is-stored`, and the scenario `flipped-payloads` | Fixed | Replicas stored the flipped bit before. See [record-checksums.md](record-checksums.md) |
| A leader's state differs: other memory | `flipped-cached-key-hides-file`, for the block cache | Open | A filter, a key of RocksDB's memtable or block cache, the tables of leases and transactions, a decoded request, a chunk during its rewrite, and a reply have no checksum. ext4 gives the same result, and the design's P1 names only crashes and power losses. But P3 has no exception, and the fault model covers a replica with flipped bits. A fix is possible, though not by a checksum: two replicas would execute each request from the client's own bytes, and the client would compare their replies |
| ext4 without a journal | `unjournaled-ext4-is-refused`, `overlayfs-is-refused` | Turned into a clear error | [unjournaled-ext4.md](unjournaled-ext4.md) |

A set has the members A, B and C. B receives nothing after time T.

1. All lose power at T. A and B start, and C never does.
2. A's device is copied at T. A and C acknowledge a change, which reaches no other server. All lose power, A's device is restored, and A and B start.
3. A's machine is paused at T, C is destroyed, and A resumes.
4. A's machine is saved at T. A and C acknowledge a change, which reaches no other server. C is destroyed, and A is restored.
5. All lose power while A and C write a change, so both writes are torn. All start.
6. A and C acknowledge that change, all lose power, and the same sectors are then zeroed on both disks. All start.

In each pair, A, B and the store have the same disks and memory. The set continues in 1 and 3, where one replica has failed, so it does in 2 and 4.
A hypervisor's generation id could tell 3 from 4 only where the hypervisor provides one.

## A restored process

| Rule | Result |
|---|---|
| Every election respects all members' marks | Rejected on paper. A restored leader needs no election, and the mark of a member whose entries a confirmation has dropped could block later elections |
| A running member diverges if its log lacks the entry of its own mark | Chosen for a peer's mark of the same epoch. It was the first guess for the store's too. But the store merges a heartbeat before it replies, so an election or new writes erase that evidence |
| The mark also has the commit position at the store's last reply | Chosen. Only a reply raises that position, so a restored process receives the later one first |
| The member counts as rolled back and is caught up | Rejected on paper. It may have given one index and term to two entries |

Until the mark arrives, normally with the next heartbeat's reply, the running members have history 3 with a slow store, in which P6 requires service.
The store's first reply to a process refutes nothing, since it may describe an earlier disk, and a diverged member cannot be a revival's survivor.
The tests inject the marks of the lost history. No virtual machine was restored.

## Review by a second model

| Claim | Attempt | Result |
|---|---|---|
| A confirmed restored disk | Returned the absent member from a term that the disk had forgotten | Refuted in part. The histories excuse only the changes before the confirmation, but a later one was lost too. [Fixed](uncertain-elections.md), as were drains and revivals. The rest stands: a witness of each commit outside the set would break P6 |
| A restored virtual machine | Read what the servers do with evidence that the histories exclude | Refuted in part. The store usually has a mark at most 10 s old, which tells 3 from 4. But `Rejoin::check_own_mark` refutes only a member that is rejoining, and `Ballot::satisfies` ignores marks for a proven majority. Such a member also reuses terms. Not reproduced, since the suite cannot restore a process |
| Two torn frames elect without consent | Damaged an acknowledged last frame on two members, by a flipped bit or by zeros, with one or all hosts rebooted | All four cases give `ENOENT` and `healthy`, on 69df01d7 too: the rule for unanimous elections is unchanged. It had no known issue |
| A flipped buffered key is detected | Let the leader flush before the lookup | Refuted, and fixed |
| Other memory | Flipped one bit of a synced file's name in the memory of an emulated Linux 6.12 with journaled ext4 | `stat` gave `ENOENT`, the listing had the wrong name, and the kernel logged nothing |
| The checksum migration | Upgraded 130,000 files (a 64 MiB index) that 69df01d7 wrote until it was killed. Once with 20 restarts, a rebuild, a move and `fsck`, and once with 22 of 358 MiB available, both under writes | Every file was intact, and no call failed. The index peaked at 2.25 times its size. On the nearly full set the migration paused until files were removed |
| Repeated confirmations | Twice 12 power losses under renames, with a rack absent, during an expansion and a drain | No loss, no reused inode number, and `fsck` was clean |
| Saving on a full disk | Kept the returning member's disk full for 15 s | It stays out of the set, logs the cause, and saves once there is space |
| The tests fail without their fixes | Disabled the saving, the id skip, the report of torn frames, the checksum quorum, the consent, the precedence of a server's answer, the record check and the repetition of a racing read | A test failed for each, but for the last only in 1 of 2 runs. `StepBetweenTheCursorAndTheReadChangesNoValue` now forces that race |
