# link of an existing file gave ENOENT

Found by a model that tested the clients independently (`link-of-existing-file-gives-enoent.py`): a process linked and unlinked a second name while two
mounts appended.

**Cause.** `vfs_link` refuses an inode whose `i_nlink` is 0, and the kernel decrements that count after UNLINK or RENAME. The count was already 1 if a
reply had overtaken the decrement, or if the kernel had discarded the replies since another mount's link. It also discarded the LOOKUP reply of `link`.

**Fix.** `LinkCountGuard` keeps the kernel from applying the new count before its decrement. After the removal, a `link` call waits until
an own thread has read a count other than 0 from the kernel's inode.

**Cost.** One GETATTR for that `link`, or for lookups of that file by untraceable callers until one refresh has followed the decrement.

**Test.** `mount/link-of-existing-file-gives-enoent` and its variant `rename` force the discarded replies. The finder's script, which also has the
overtaking reply, passed with 3,949 links.

**Open.** The refresh needs a path to the file, and waits 5 s at most, or [50 ms for an untraceable caller](bug-link-in-root-stalls-mount.md). After another mount's link, a failed
refresh can still leave the count at 0. `mount/link-of-unreachable-file-gives-enoent` is the expected failure, on a mount without a path.

## Open: an unlink during `link`, and `O_PATH` sources

A model that tested the fix independently found both on a root mount without faults. In its `link-stress.py`, three processes link and unlink other names while another
mount links and appends: 10 of about 21,000 calls gave `ENOENT`. In its `links.py`, `linkat` of an `O_PATH` descriptor failed after every removal that left the count at 0.

**Cause.** The guard refreshes the count once, after the LOOKUP of the source. A removal between that and `vfs_link` can take it to 0.
A source that is a descriptor has no LOOKUP, so nothing refreshes it.

**Test.** `mount/link-beside-unlink-gives-enoent` and its variant `descriptor` are the expected failures. They also check that a retry succeeds after an `open`.

**Failed attempts.** The count never reaches 0 if the kernel has at least 2 when it applies a removal. The stress runs below used only subdirectories, so the root was not locked.

| Attempt | Result |
|---|---|
| None | 7 failures in 9,500 calls |
| `run_removal` waits up to 1 s for a refresh before it removes the name | Both tests pass, but 3 failures in 8,300 calls. In the root the refresh needs the caller's own lock, so each such unlink waits for the timeout |
| `found_link_count` keeps its maximum, so that another thread's older LOOKUP cannot turn the guard off | 33 failures in 25,700 calls |
| Both | 1 failure in 18,500 calls, whose cause was not found. The wait in the root remains |

None was kept. These were rejected from reading:

- A removal cannot wait for a running `link`, because it holds the inode's lock, which `vfs_link` needs.
- `open_by_handle_at` would reach the inode without the root's lock, but the mount disables file handles.
- A count that is always too great would suppress `IN_DELETE_SELF`, and the kernel takes its count from the reply that `stat` reports.
- `ESTALE` would make the kernel repeat the call (K97), but the failing attempt sends no LINK. `vfs_link` takes the inode's lock and tests the count after the call's last request,
  so the removal can follow every request that could get that error.
