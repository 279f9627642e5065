# `shoal rm` removed a file after a distant ancestor had left the tree

Found by a model that tested the first fix of [`rm-cannot-remove-deep-tree`](bug-rm-cannot-remove-deep-tree.md) independently. No release had it.
A snapshot showed a file 66 levels below a moved directory at its new path, and the live volume then lost it.

**Cause.** A removal locked its nearest 64 ancestors, and only read the others. Its commit could thus get a later timestamp than a move that followed the read.
The read was not atomic either, so two moves could pass it. A purge had the same gap beyond 16,000 levels.

**Fix.** Each removal again locks all its ancestors within the tree, in its own transaction. A move waits for that transaction or aborts it.

**Rejected, by reasoning.**

- Reading twice makes the read atomic, but does not bound the commit's timestamp.
- Locks that one transaction holds for many removals can be aborted without those removals.
- Renaming deep subtrees towards the root needs few locks, but an interrupted command would leave them there.

**Cost.** A tree of thousands of levels is as slow to remove as in 0.4.0.

**Tests.** `deep-rm-unlinks-after-move` and `rm-unlinks-in-moved-directory.deep`.
