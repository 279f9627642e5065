# `shoal rm -r` kept emptying a directory that had left the tree

Found by a model that read the code (K8).

**Cause.** A directory's name was verified only when the walk entered it.

**Fix.** Before each unlink, the names from the tree's root to its directory are resolved again. Concurrent unlinks share a check.

**Cost.** One lookup for each level and group of unlinks, unless a lease covers it. That is quadratic in the depth. On a loaded machine,
1,000 nested directories with one file each took 8 s instead of 2 s, and 20,000 files in 200 directories took 1 s as before.

**Open.** Unlinks that have passed the check, at most 1,024, still take effect. Excluding them needs a transaction that locks every ancestor.

**Tests.** The scenarios `rename-of-entered-directory` and `rename-above-entered-directory`. `rename-out-of-removed-tree` shares their body, so its
file is one level deeper.
