# Every directory rename waited for a stopped mount

Found by the promise checker: under `expire-locks`, renames took up to 38 s and `..` up to 43 s. It is part of K51 and K117.

**Cause.** An announcer stops waiting for a session that has missed a timeout, until that session adds a watch. But a proxy adds the watches
of its lease holders itself, before each announcement. So every rename waited 1 s, or 2 s with its intent, under the kernel's rename mutex.
The mount's other renames, and its moves for `..`, queued behind that.

**Fix.** Only contact after the timeout ends a session's silence. **Cost.** None.

**Test.** `mount/renames-wait-for-stopped-mount`. Each of its 16 renames took at least 1 s before the fix.

**Open.** `lock_rename` holds one mutex for each mount until the reply, so a saturated mount's renames still add up. `..` follows the dentry,
and only `d_splice_alias` moves that, under this mutex and the old parent's lock. It therefore waits as long as their holders do:
`mount/locked-parent-delays-move`.
