# Limits of access control that break no promise

The verdicts come from reading the code and the documents.

| Item | Why it is a limit |
|---|---|
| K37, K99: a program with a client credential can act as any user | Client hosts are trusted to state their users' ids. Servers promise only to enforce the role |
| K38: a client that may write can damage the namespace | It takes a modified client on a trusted host, which could also remove every file. Servers keep running ([untrusted-requests.md](untrusted-requests.md)) |
| K41, K100: a read-only client can hold a shared lock, or keep a page lease | On Linux too, a reader's shared lock excludes exclusive ones. Keeping a lease takes a modified or stopped client, and the lease expires. Neither changes a file |
| K101, K114: root-squash for a caller that the mount may not trace | FUSE does not tell the mount which access the kernel checks ([kernel-limits.md](kernel-limits.md)). The results are documented, and none gives access to data |
| After an eviction, an open directory stream returns the entries that it has fetched, and `fsync` of a clean file without locks succeeds | Both answers are true: the listing is a snapshot from before the eviction, and every write is durable on return. The C library buffers entries too, so a mount cannot fail each `readdir`. The clients' guide now names both |
| `read_blobs` does not check for an eviction | Refuted as a way to read. A client sends it only for blobs that a `read_chunk` of the same call has returned (`ReplicaReader::read_by_reference`), and that request is checked |
| The metrics endpoint has no TLS | It carries no file name, content or request. The documents that said "every connection" now name it |
