# A faster AES-GCM

## Problem

A written byte passes AES-GCM six times. Under writes of 1 MiB files, libcrypto was 26% of a leader's CPU time. Debian 12's OpenSSL 3.0
does not use the vector AES instructions.

## Options

CPU time to encrypt one record on an AMD EPYC, in three runs. All tags were equal.

| Debian 12 package | 256 bytes, µs | 16 KiB, µs |
|---|---|---|
| OpenSSL 3.0 | 0.37 to 0.42 | 5.27 to 5.44 |
| libgcrypt 1.10 | 0.15 to 0.16 | 3.72 to 3.79 |
| **intel-ipsec-mb 1.3** | 0.05 | 1.14 to 1.17 |

| Integration | Assessment |
|---|---|
| A newer OpenSSL | Debian 12 has none |
| Kernel TLS | Not available on the test machine's kernel |
| A record layer of our own | Not built: it would reimplement nonces, key updates and alerts |
| A provider in OpenSSL's default library context | Not built: an application that links `libshoal` could receive the restricted cipher |
| **A provider in a private library context** | Chosen. OpenSSL keeps the protocol, and the wire format is unchanged |

The provider is used only on a CPU with AVX-512 and VAES. It can be deleted once the distribution's OpenSSL uses these instructions.

## Result

CPU time in µs for each published file of 1 MiB, at 100 a second on one set with tmpfs. Both builds ran at the same time on a loaded machine.

| | OpenSSL | With the provider |
|---|---|---|
| Leader | 5,205; 5,269; 5,257 | 4,501; 4,717; 4,251 |
| Both followers | 5,781; 6,222; 6,106 | 5,227; 5,982; 5,112 |
| Client | 2,259; 2,269; 2,387 | 2,034; 2,123; 2,036 |

Handshakes cost the same. The price is one more package on amd64, and 4 MiB more resident memory in each process. A server's anonymous
memory did not change.

## A first connection without memory

The provider was reverted once, because `connect-without-memory-breaks-tls` failed. OpenSSL builds each context's algorithm tables at their first use, and a failed allocation leaves them
incomplete for good. With two contexts, some tables were first used in a handshake, after the check for memory. A sweep of the free address space showed it: at 10,860, 11,140 to 11,400 and
11,860 to 12,480 KiB, every later session failed with "unsupported" or "EE certificate key too weak". The test's steps of 500 KiB mostly missed those ranges, so they are now 250 KiB.

Both contexts' tables are now built with the provider. None of 556 limits fails, in steps of 20 KiB. Provider and tables cost a command about 4 ms: `shoal status` took 37 ms of CPU time instead of 33.
