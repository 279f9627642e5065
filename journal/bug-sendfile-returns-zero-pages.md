# sendfile returns whole pages of zeros

A model that tested the mount independently found it, also on 7691dfe. It needs no fault. While another mount appends and truncates,
`sendfile` returns pages of zeros that the file never held. Each result for 77ac251e is from one run of 15 s.

| The reader's mount also calls | Before 51ab6d70 | On 77ac251e |
|---|---|---|
| Nothing | | No page of zeros |
| `fallocate` within the size, with `O_RDWR` | Zeros in 26 to 36% of calls, and stalls of 2 s | No page of zeros, but stalls of 2 to 6 s |
| An append | Zeros in 1.3% of calls | Zeros in 221 of 14,806 calls |

## Open

`mount/sendfile-returns-zero-pages` is the expected failure for appends. The stalls have no test. These causes come from reading, not from a trace:

- The caller of a WRITE raises the kernel's size to the end of that WRITE, even if another mount has truncated the file since. That exposes the padding
  of a short READ. `try_fill_pages` checks neither `may_raise_late` nor an unanswered WRITE whose end exceeds `size_`.
- `record_written_end` can restore `size_` after another mount's truncation.
- The kernel ignores a smaller size during a FALLOCATE (`FUSE_I_SIZE_UNSTABLE`). The stalls are multiples of `kGetattrTimeout`.

A READ cannot simply wait until `may_raise_late` is false: that needs the inode's lock, whose next holder can wait for the page of that READ.
