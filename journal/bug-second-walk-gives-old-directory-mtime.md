# `stat` in a container gave the old times of a wide directory

Found by a model that tested the mount independently (`second-walk-gives-old-directory-mtime`). Through a relative path and an absolute symbolic link, 100 of 100 calls lacked a completed `mkdir`.

**Cause.** To tell `stat` from a permission check, the mount walks the caller's path again. It followed that link in its own root directory, found another directory, and skipped the exact times.
`..` in a `chroot`, and an absolute path with `..` during a rename on the host, were resolved in the wrong root too.

**Fix.** That walk counts only if it cannot depend on who makes it. It follows no magic link. If the caller has another root, the kernel confines it to that root or to the starting directory. Any refusal means exact times.

**Cost.** A container's `stat` by a relative path that the kernel cannot confine polls every set for each busy wide directory on that path, and waits while a set is down.

**Rejected on paper.** Without the second walk, `stat` of every file in a busy wide directory would do so, which breaks the promise for an outage of one set.

**Still a guess.** A link before the last name can be pointed elsewhere between the two walks. A squashed caller's `access` keeps the former walk, because an unknown result would have to refuse permitted calls.

**Test.** `mount/second-walk-gives-old-directory-mtime`.
