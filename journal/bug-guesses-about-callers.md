# The mount took missing evidence about a caller for an answer

Models that tested the mount independently found these. FUSE does not name the system call, so the mount infers it. A guess now needs positive evidence.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `overlay-gives-estale-for-hard-links` | `rm -rf` in an overlay gave `ESTALE` for the second link of a file | Two consecutive lookups of one inode counted as a rename, whose destination gets an alias. overlayfs sends no GETATTR between two calls | An alias needs a caller that may be in a rename |
| `repeated-hard-link-detaches-mount` | A second `ln -f` detached a mount on the file, and `/proc` showed it as deleted | The alias invalidated the destination's dentry, although a rename between two links changes nothing | No alias if the source still names the inode. Callers without an id already had that rule, and now share its code |
| `stat-through-replaced-symlink-gives-old-mtime` | `stat` of a wide directory lacked a completed create | A node that the kernel had forgotten counted as proof that the walk had not reached its last name | It proves nothing, so the times are exact. Nor does a second walk that follows another link |
| `killed-renames-stall-directory-moves` | Each killed process stalled later moves of directories for 1 s | Its abandoned GETATTR kept waiting, and then took the grant | The wait ends with the request, and returns a grant that it got meanwhile |

**Cost.** One more request for consecutive lookups of two links of a file.

**Still a guess.** `may_be_stat_target` walks the path a second time, so a link before the last name that has meanwhile been pointed elsewhere can give approximate times.
A second attempt of a rename that the kernel refuses by itself keeps its grant for 1 s.
