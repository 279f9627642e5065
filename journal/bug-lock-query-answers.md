# `F_OFD_GETLK` did not return the caller's own lock

A lead of a model that read the mount's code. With `F_UNLCK`, that command asks for the description's own lock. The mount took it for a query with `F_RDLCK`,
and so returned another owner's lock. It now answers from the handle's own list.

**Test.** `LocksTest.UnlockQueryReturnsTheDescriptionsOwnLock`.

Two related differences are limits that break no promise. `fuse_lk_fill` does not tell the mount whether a lock belongs to a process or a description.

- `F_GETLK` reports the locking process's id for an OFD lock, where ext4 reports -1. `convert_fuse_file_lock` looks up every id of a reply, so it cannot yield -1.
- K94: there is no `EDEADLK`. POSIX requires it only of a system that detects the deadlock. A cycle among OFD locks need not be one, so detection would refuse correct programs.
