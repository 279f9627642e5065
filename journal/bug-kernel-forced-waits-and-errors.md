# Waits and errors that the kernel forces

Models that tested the mount independently found these. The functions are those of Linux 6.12. Each open case has a test that is expected to fail.

| Test or row | Verdict | Reason |
|---|---|---|
| `history/blocked-call-stalls-unrelated-calls` | Open | `lock_rename`, `do_unlinkat` and `lookup_slow` take their locks before the request that first carries the name, and hold them until its reply. An early `ESTALE` would release them, but uses the only retry, and is impossible once a change may have committed |
| `mount/sigkill-ignored-outside-pid-namespace` | Open | `request_wait_answer` sends one INTERRUPT for any signal, and nothing for a later fatal one. The request has thread id 0. Answering every INTERRUPT would give `EINTR` to programs with timers |
| `mount/unprivileged-mount-loses-moved-directory` | Open | Only a lookup in the new parent moves a dentry, and `may_lookup` refuses it to a mount that may not search there. Serving the old dentry instead would let `chmod` of `..` change the old parent, with no request that shows the `..` |
| K112, `access/descriptor-fails-after-remote-chown` | Open | `fuse_do_setattr` calls `setattr_prepare` with the cached owner before any request. `fuse_setattr` ignores `inval_mask`, so an invalidation does not help. Each `chown` would have to wait for a GETATTR on every mount that has the inode open, which was not built |
| K109, its variant `unmounted` | Open | The kernel may discard a GETATTR reply and check the old mode, and no notification carries attributes. Without a path, the mount cannot verify that one was applied, so it fails the call |
| `mount/path-descriptor-goes-stale` | Open | `do_dentry_open` returns for `O_PATH` before it calls the file system. Only a missing FORGET shows the descriptor, and after a remote removal an unused dentry withholds that too. [Two attempts at the local case](bug-path-descriptor-goes-stale.md) were not kept |
| K95 | A limit that breaks no promise | `umount` calls `stat`, which must be current; `umount -c` does not. A change is not abandoned, because it could take effect after its process had ended |
| K113 | A limit that breaks no promise | Both cases are documented errors, and give no wrong listing or attribute |
