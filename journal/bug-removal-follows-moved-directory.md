# `shoal rm -r` kept emptying a directory that had left the tree

Found by a model that read the code (K8).

**Cause.** A directory's name was verified only when the walk entered it.

**Fix.** Before each unlink, the names from the tree's root to its directory are resolved again. Concurrent unlinks share a check.

**Cost.** One lookup for each level and group of unlinks, unless a lease covers it. That is quadratic in the depth. On a loaded machine,
1,000 nested directories with one file each took 8 s instead of 2 s, and 20,000 files in 200 directories took 1 s as before.

**Second fix.** Up to 1,024 unlinks that had passed the check still took effect. Each removal is now a transaction that holds the parent id of
every ancestor in the tree, as a directory's move does. A move out of a running removal took 0.2 to 0.3 s instead of 0.1 s.

**Its cost.** One prepared step for each level and entry. On a loaded machine, 20,000 files at depth 6 took 7.4 s instead of 1.6 s, and 500 nested
directories 18 s instead of 2.2 s. A first version prepared the steps in sequence, with no bound on their total, and had not finished 1,500 levels after 3 minutes.
One transaction for many unlinks was rejected on paper: a blocked move aborts it after 2 s, and a delayed unlink would then be unprotected.

**Limit.** A rename within one directory takes no such lock. If it renames the tree's root, the removals in progress in that same tree still take effect.

**Tests.** `library/rm-unlinks-in-moved-directory`, and the scenarios `rename-of-entered-directory` and `rename-above-entered-directory`. `rename-out-of-removed-tree` shares their body, so its
file is one level deeper.
