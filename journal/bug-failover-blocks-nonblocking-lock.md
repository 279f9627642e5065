# `failover-blocks-nonblocking-lock` (open)

Found by a model that tested release 0.4.0 independently. After a failover or planned stop, flock with LOCK_NB waits up to 3 s for a holder that is alive and connected.

**Promise:** "A leader fails: Its set serves again within 0.2 s if the process was killed (0.4 s if the set was idle)" (docs/guarantees.md). docs/limits.md lists no
further delay of locks, and journal/specifications/posix.md has one only for a holder that "is out of contact".

**Trigger:** one mount holds a lock, the file's leader gets SIGTERM, and another mount tries the lock without blocking. With --control a follower is stopped instead.

**Cause, from reading:** LockHolderPoller::poll_holder (src/server/locks/lock_holder_poller.cc) asks the holder before it reports a conflict, but learns its connection
only from set_file_locks (SetLeader::handle_request). A new leader therefore sends no poll until the holder's next renewal, although HolderConnections knows the
connection: the holder has the file open and renews its watch every second.

**Proposed fix:** push the poll through HolderConnections, and announce the successor to lock holders as to lease holders. The same mistake: F_GETLK and F_SETLK take this
path too, and so does the new owner after a slot move.

**Repeated:** 5 of 5 runs had a median above MAX_DELAY (1.2 to 2.9 s), control 0 of 5.

**State.** No fix has been tried. The script is the test, and is expected to fail.
