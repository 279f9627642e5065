# A client for other distributions

## Problem

The only package needed Debian 12's glibc 2.36 and about 30 of its libraries, RocksDB included. Compute hosts run RHEL 9 and Ubuntu.

## The client build

It links the same objects as `shoal`, and one more that defines four server commands as errors. The linker then extracts nothing of the servers
from the static libraries, and `--as-needed` drops RocksDB. The administration commands stay, because they only send requests.

| File | Size, MB |
|---|---|
| `shoalfs` | 8.5 |
| `shoalfs-client` | 6.0 |
| The archive | 13.7 |

The two packages conflict. Splitting `shoalfs` into a server package that depends on the client's was rejected on paper: the installation of one file would no longer work.

## The archive

| Option | Result |
|---|---|
| Static linking | Rejected on paper. Debian has no static fmt, spdlog, toml++, prometheus-cpp or CivetWeb. A static glibc loads the host's NSS modules with the host's second libc, and the LGPL would require relinkable objects |
| Bundled libraries with the host's glibc | The client needs `GLIBC_2.36`, and RHEL 9 has 2.34 |
| A bundled loader as the ELF interpreter | The kernel expands no `$ORIGIN` there, so the archive would work at one path only |
| A shell script that runs the bundled loader | An empty root has no shell |
| A static launcher that runs the bundled loader (chosen) | 40 lines of C |

| Consequence of the loader | Remedy |
|---|---|
| `/proc/self/exe` is the loader, through which the mount started its watchdog and sentinel writer | It uses the launcher's path. Unlike `/proc/self/exe`, that does not survive a removal, so each version has its own directory |
| The process has the loader's name | The loader's file is named `shoal` |
| `--library-path` splits at colons | It gets `$ORIGIN`, which is expanded after the split |
| The host's `libnss_compat` and `libresolv` use private symbols of another glibc | They are bundled. `files` and `dns` are part of libc |
| The host's `openssl.cnf` can name providers for another libcrypto | The launcher sets `OPENSSL_CONF=/dev/null` |

The archive also mounted, and resolved a host and a user, in roots with conda-forge's glibc 2.34 and 2.39. SSSD's module and a real RHEL or Ubuntu were not available.

`libshoal` cannot bring its own loader. It needs only the symbol versions of RHEL 9 itself, but Debian's spdlog needs `GLIBCXX_3.4.30`, and RHEL 9 has 3.4.29.
Bundled libraries would also share their sonames with the application's OpenSSL and Protocol Buffers. So the archive omits it.

## Kernel features

| Decision | Before | Now |
|---|---|---|
| Does `fuseblk` receive SYNCFS? | The release number was at least 6.18 | FUSE protocol 7.45, read from the INIT of a superblock that is never attached |
| Does `FUSE_EXPIRE_ONLY` work? | Protocol 7.39 | Also the flag `FUSE_HAS_EXPIRE_ONLY`. The flag alone was tried first, but the headers of Debian's 6.1 have it, and cached dentries are untested there |
| Is writeback a copy, may it stay unanswered, and does `io_uring` advance the position? | Protocol version | Unchanged, because no flag exists |
| No `FUSE_SETXATTR_EXT` | By reading, every SETXATTR was misparsed | Refused |
| No `FOPEN_NOFLUSH` | By reading, a close of the sentinel wrote it back, which the barrier must prevent | Refused |
| No `openat2`, `close_range`, `STATX_MNT_ID` or `MADV_POPULATE_WRITE` | The mount started, and the internal calls failed later | Refused |

The protocol version remains an inference where no flag exists. A vendor that backports one of those changes without the version, or the reverse, defeats it.
No kernel that lacks a required feature was available. `strace` injected the failure of `openat2`, and a build that required protocol 7.99 showed the refusal at INIT.
