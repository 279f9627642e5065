# An outage blocked a container's `stat` of an available file

Found by a model that tested the mount independently (`outage-blocks-container-stat-of-file`). While an unrelated set was down, `stat("../outputs/file")` in a wide directory gave `ETIMEDOUT` to a caller with its own mount namespace.

**Cause.** A regression of [the confined second walk](bug-second-walk-gives-old-directory-mtime.md). `RESOLVE_BENEATH` refuses a leading `..`, so the mount required exact times for every wide directory on the path.

**Fix.** The mount first applies the leading `..` components one at a time, and confines the rest to the directory that they reach. `..` is the same for every process unless it starts at a root directory or crosses a mount point. Those cases still take exact times.

**Open.** A relative path through an absolute link (`.symlink`) is part of the same regression, and so is a later `..` that leaves that directory (`.relative-link` and `.dot`, found by a model that tested this fix). A magic link (`.magic-link`) failed before it too.
No fix was built. `RESOLVE_IN_ROOT` needs the starting directory's path in the caller's root, which takes a new inspection of the caller and races with renames. Undoing the confinement would bring back wrong times.

**Tests.** `mount/outage-blocks-container-stat-of-file`, whose four variants are expected failures. `mount/second-walk-gives-old-directory-mtime.chroot` checks the times behind `..` below and at a caller's root.
