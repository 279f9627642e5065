# Uncommitted entries kept a former leader from its rebuild

A model that tested the storage layer independently found `long-suffix-blocks-rebuild`: a member on a disk that was over half full repeated its rebuild for ever.
It kept its old state because its last index exceeded the order's `min_index`, although those entries were uncommitted.

It now compares the entry's term, and discards its state unless it holds that entry. The order always names an entry whose term the leader knows.
Tests: that script, and `DiscardTest.FormerLeaderWithLongUncommittedSuffixDiscardsItsState`.

K24 is a limit and is unchanged: with two faulty members, the wait of 10 minutes keeps a second copy while the third may return.
