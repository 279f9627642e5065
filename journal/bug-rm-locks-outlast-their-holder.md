# The ancestor locks of `shoal rm -r` outlasted their holder

Found by a model that tested the operator's tools independently. Both are regressions of the second fix for K8.

**`library/killed-rm-delays-rename`, fixed.** After the command was killed, a rename in the tree waited 3 to 5.7 s. A waiter started the grace period of
only one of up to 1,024 shared holders at a time. It now starts all, and the rename takes 0.4 to 0.7 s. A live removal's slow transactions are aborted and repeated sooner.

**`library/outage-during-rm-blocks-rename`, open.** If the deciding set fails, the locks on other sets stay until it returns. Releasing them without its
decision would let an unlink take effect after its directory has left the tree, which is a loss. Deciding on the set of the tree's root would only move the wait to that set's failure.
A design that was not built: the deciding leader proposes the commit only within a fixed time of a first step of its own, and the other sets release their locks after a longer time.
That needs a new log command and one more round trip for each removal.
