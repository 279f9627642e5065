# `shoal rm -r` kept emptying a directory that had left the tree

Found by a model that read the code (K8).

**Cause.** A directory's name was verified only when the walk entered it.

**Fix.** Before each unlink, the names from the tree's root to its directory are resolved again. Concurrent unlinks share a check.

**Cost.** One lookup for each level and group of unlinks, unless a lease covers it.

**Open.** Unlinks that have passed the check, at most 1,024, still take effect. Excluding them needs a transaction that locks every ancestor.

**Tests.** The scenarios `rename-of-entered-directory` and `rename-above-entered-directory`. `rename-out-of-removed-tree` shares their body, so its
file is one level deeper.
