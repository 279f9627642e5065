# A deep tree exhausted the memory of the tree commands

Found by a model that tested release 0.4.0 independently: `deep-tree-exhausts-memory-of-tree-commands`. A chain of 2,000 directories with names of 250 bytes took 1.5 GiB.

**Cause.** Each open level kept about three copies of its whole path.

**Fix.** A `TreePath` has one name and a pointer to its parent's, and is joined only for output. The walk, `find`, `du`, `snapshot diff` and a copy to the host use it.

Its test ends the first `shoal rm` at the deepest entry, since the [locks of the whole chain](bug-rm-cannot-remove-deep-tree.md) take minutes. The variant `whole` removes the whole chain. That took about 5 minutes, so it may exceed its limit of 400 s.
