# Three rules about groups differed from Linux

Found by models that tested permissions and the tree commands independently. The scripts are the tests.

| Script | Cause | Fix |
|---|---|---|
| `copy-gives-setgid-of-foreign-group` | `shoal cp` kept setgid whenever the copy's group equalled the source's, also if a setgid directory had given that group to a non-member | A copy keeps the bit only if the caller may set it. `--resume` expects the same mode |
| `container-root-loses-setgid-bit` | The kernel's flag in a WRITE tells only of `CAP_FSETID` in the initial namespace. Linux keeps a setgid bit without group execution for the capability in any namespace that maps the inode's ids | The mount asks `has_capabilities_over`, only if it would otherwise clear that bit |
| `root-squash-refuses-unchanged-group` | A restore sends the unchanged group 0, and servers refuse that id from a root-squash credential | `authorize_changes` drops a group of which the caller is no member. It could only keep it, and must not restore it after a concurrent `chgrp` either |

The finder proposed to drop every unchanged id. That would lose a member's `chgrp` that races with another.
