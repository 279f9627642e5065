# A full set refused a write after 100 MiB were removed

**Found by** CI: `storage/index-larger-than-free-space.changes` got `ENOSPC` from its last write. It then failed in 3 of 6 runs at once.

The index held 63 MiB of live data and 41 MiB of overwritten records. It counts twice, so the write fitted only after a compaction.

| Cause | Fix | Test |
|---|---|---|
| For 30 s after a compaction had filled the disk, one started only if its input fitted: 104 MiB, with 96 MiB allowed. The script passed if that limit happened to be off | The limit ends once the live data fits, at most once in 30 s | `CompactionSpaceTest.RepeatsAFailedCompactionOnceTheLiveDataFits` |
| The leader refused writes 3 s after a removal, even while such a compaction ran | Members report `compactable_bytes`, and writes that they cover wait | That script |
| It also did so if a member had yet to apply the removal. Found by reading | Writes wait until each live voter's report includes the last removal | `storage/lagging-member-gives-enospc` |
| The merge of the newest tables counted the emergency ballast as free space, which it cannot use. It then filled the disk each second | It counts the ballast only while writes are delayed | `CompactionSpaceTest.MergesOnlyTheTablesThatFitWithoutTheBallast` |

**Cost.** Heartbeat replies have one more field. A write to a full set with a member that lags can get its `ENOSPC` after 40 s instead of 3 s.

**Limit.** Tombstones and small values that hide large ones do not count in `compactable_bytes`, so writes do not wait for their compaction.

## Still open

A model that tested these fixes independently found three more refusals. No fix was tried. Each test is expected to fail.

| Test in `storage/` | Cause, from reading |
|---|---|
| `truncated-file-gives-enospc` | The wait for a lagging member counts only a file's size at its unlink, so a truncation does not start it |
| Its variant `failover` (`truncated-files-give-enospc`) | Only the former leader's memory has the index of the last removal |
| `full-volume-refuses-repair` | The repair creates `/lost+found` with an ordinary create |
