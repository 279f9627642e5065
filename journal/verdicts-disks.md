# Verdicts: disks, confirmations and memory

| Row | Test | Verdict | Evidence |
|---|---|---|---|
| A disk zeroes part of its last log write | `damaged-last-frame-confirmed.zeroed`, `flipped-bit-beside-zeros-confirmed`, `dropped-entries-are-saved` | Turned into a clear error | The first two lost a file before. The command now names the invalid write and refuses. With consent, the absent member saves the change |
| A restored disk is confirmed | `restored-disk-confirmed` | No fix is possible | Histories 1 and 2 below. The command needs consent, ids are skipped, and the absent member saves what its log has |
| A virtual machine is restored with its memory | None | No fix is possible | Histories 3 and 4 below |
| A leader's state differs: a record's value, a buffered key, cached content, a cached log entry | `diverged-leader-serves-reads`, `flipped-bit-in-leader-memory` and `.name`, `flipped-log-entry-is-replicated` | Fixed | They gave a wrong attribute, wrong content, `ENOENT` and a disputed set before |
| A leader's state differs: other memory | None | Open | A flipped bit in a filter, or in a key of RocksDB's memtable or block cache, can hide a record from a lookup. A request, a bulk payload of a cached log entry and the decoded tables of leases and transactions have no checksum. Only reading two replicas would cover them all |
| ext4 without a journal | `unjournaled-ext4-is-refused` | Turned into a clear error | [unjournaled-ext4.md](unjournaled-ext4.md) |

A set has the members A, B and C. B receives nothing after time T.

1. All lose power at T. A and B start, and C never does.
2. A's device is copied at T. A and C acknowledge a change, which reaches no other server. All lose power, A's device is restored, and A and B start.
3. A's machine is paused at T, C is destroyed, and A resumes.
4. A's machine is saved at T. A and C acknowledge a change, which reaches no other server. C is destroyed, and A is restored.

In each pair, A, B and the store have the same disks and memory. The set must continue in 1 and 3, where one replica has failed, so it does in 2 and 4.
A hypervisor's generation id could tell 3 from 4 only where the hypervisor provides one.
