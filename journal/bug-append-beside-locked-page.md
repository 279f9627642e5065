# An append failed with `EBUSY` after a pause of its mount

Found by a model that tested the clients independently: plain `O_APPEND` writes failed beside a reader that used the page cache.

**Cause.** The append took its offset before the size expired, and then waited for a page that an unanswered READ had locked. Linux 7.3 invalidates the range before it sends the WRITE.
So the request followed the watchdog's marker, and the mount took it for an append that had begun with an outdated size.

**Fix.** The watchdog publishes whether its thread has held or awaited the inode's lock since before the expiry. An append with the former size then began before that thread, and overlaps every missed change.
It costs one read of `/proc` for each expired writable file.

**Test.** `caches/append-beside-cached-reader-fails-after-pause` forces the order, and fails on the former code. The finder's script, with `sendfile` as its reader, had 19 failures in 4 pauses before and none in 7 after.

**Still open.** `untraceable-append-fails-during-pause`: the watchdog cannot take the lock there. [bug-kernel-size-during-outage.md](bug-kernel-size-during-outage.md) shows why no reply corrects it.
