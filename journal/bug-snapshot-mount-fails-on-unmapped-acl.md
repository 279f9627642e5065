# The mount of a snapshot lacked permission checks of the live mount

| Test | Found by | How it showed |
|---|---|---|
| `snapshot-mount-fails-on-unmapped-acl` | A model that tested release 0.4.0 independently | In a user namespace, every `open` gave `EINVAL` if the file's ACL named an unmapped id |
| `snapshot-mount-ignores-unmapped-group` | The same | `access` and `chdir` succeeded for a member of an unmapped group that the mode excludes |
| `squashed-root-enters-snapshot` | A known issue of that release (K57) | A squashed root's `access`, `chdir` and `open` of a FIFO succeeded |

**Cause.** The code for these cases was private to the live `FileSystem`. The snapshot's mount gave the kernel the stored ACL, and attributes that it could cache.

**Fix.** Both mounts call `remove_unmapped_entries` and `check_squashed_call`. Attributes, and the names in such a directory, get no timeout where the kernel's verdict can be too generous:
under root squash, and for an unmapped group if the inode has an ACL or gives others more than that group. No new kind of caller inspection was added.

**Cost.** Under root squash, each permission check takes a request to the mount process. Lookups there were uncached already.
A caller that the mount may not trace has the same gaps as on a live mount.

**A mistake of the first fix.** The threads that resolve a caller's path kept a clone of the FUSE device, as on a live mount, where the watchdog answers them at the end.
A snapshot's mount has no watchdog, so it could hang at its exit. Its threads now keep no device, and the end of the session releases them (`busy-snapshot-mount-exits`).
