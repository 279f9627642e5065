# The library's locks did not sync the file

Covers `library-lock-does-not-sync`. A model that tested the library independently found it.

`shoal_lock_file` and `shoal_lock_range` returned 0 while the handle's buffered writes were unsaved, and again after they were lost. The manual says that every change of a lock first syncs the file,
but only the mount drained its queue.

`change_lock` now syncs first. After a loss it refuses a lock, and an unlock releases the range and then reports the loss.
`shoal_ftruncate` had the same mistake: an extension put zeros in the place of the lost writes and returned 0. It now fails too.
