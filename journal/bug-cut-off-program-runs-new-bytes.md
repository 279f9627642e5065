# A running program executed new bytes (K33)

Covers `cut-off-program-runs-new-bytes`. A model that tested release 0.4.0 independently found it.

**How it showed.** A program was overwritten during a partition of its mount, and afterwards printed the result of the new version. A stopped mount and a store to a shared mapping had the same effect.

**Cause.** The server learns of an execution only from the answer to a recall, and continues once the watch has expired. The mount then served page faults from the new content.

**Fix.** The handles of `execve` keep the file's write time. While it differs from the current one, the mount fills no page of the file, so the process gets `SIGBUS` at its next fault.

## Rejected

| Option | Why not |
|---|---|
| Fail only the executed handle's reads | All handles share one page cache. A second start, or a cached read, would bring in new pages, which the old process maps without a request |
| Compare the version | `chmod`, `link` and an installation by rename raise it, and would kill the program |
| Compare the modification time and size | `touch` would kill the program, and a copy that restores the time would go unnoticed |

So an inode whose modification time is set explicitly keeps the former one in `write_time`, until its next write. Only commands of version 4 set that field.

## Costs

- 10 bytes in such an inode.
- Until the old process has ended, `execve` of that file on its mount gives `ETXTBSY`, and mappings and cached reads fail. New descriptors use direct I/O, unless the mount has the option `page_cache` on a kernel before 6.6.
- A write or writeback that changes no byte also kills the program, if it is not refused.

**Tests.** The script, and `running-program-keeps-its-content` for ten kinds of change, with and without a partition.
