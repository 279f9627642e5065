# `samba-listing-omits-names-during-outage`

Found by a model that tested release 0.4.0 independently. While a set was down for longer than `request_timeout`, Samba answered a listing with success and without the
names whose inodes that set holds. A mirroring client takes an omitted name for a removed one.

**Cause.** `smbd_dirptr_get_entry` (source3/smbd/dir.c) continues with the next entry after any failure to open or stat one, here `ETIMEDOUT`. It returns a boolean, so
an error of `readdir` also ends the listing normally. No setting changes either.

**Fix.** The recipe gives the gateway's mount `request_timeout = "520w"`, like a hard NFS mount, so an outage blocks the `stat` and never fails it. With the set restarted
after 15 s, the waiting listing completed with every name.

**Rejected.** A timeout just above the clients' depends on each client's settings.

**Costs.** During an outage, an `smbd` process whose client has given up stays blocked until the set returns. A leader remembers the deadline of the gateway's writes to a
striped file until it loses its leadership, so after about 250 fences of that file a truncation waits for open writes (`may_drop_fenced_epoch`; from reading).

**Tests.** The script takes the mount's timeout from the page. It now ends `smbclient` after its timeout of 120 s, which counts as a failed listing: the client would
otherwise outlast the harness's limit for a command.

## `samba-listing-omits-names-after-mount-dies`

Found by the model that made this fix. If the mount is killed while the listing waits, the same function
skips every remaining name, and Samba answers `NT_STATUS_NO_SUCH_FILE`. An eviction should do the same (from reading). Stopping Samba when the mount exits would only race
with the reply. The script gives the same answer with the module `dirsort`, which reads all names when the directory is opened, and with `smbd async dosmode`
and without the `stat` cache. The source of Samba 4.25.4 skips such entries too. A VFS module cannot return the error either, because that function discards it.

**Fix.** `smbd` preloads a library whose `readdir` reports the end of a directory only if a forced `statx` in it succeeds, and otherwise ends the process.
A mount's death and its eviction are final, so every name that they made Samba skip is followed by a failed check. Wrapping `stat` and `open` instead would miss
Samba's direct `openat2`. Holding `/dev/fuse` open so that calls block cannot work: the watchdog fails them.

**Costs.** The gateway's host needs a C compiler once. Each listing takes one more request. A failed check ends the client's connection, also for a directory that it may read but not search.

## Two bugs of that library

Found by a model that tested the mount independently. Both scripts failed before their fixes.

| Script | Cause | Fix |
|---|---|---|
| `samba-lists-removed-snapshot-as-empty` | The library took `ESTALE` for a removed directory, but a removed snapshot gives it too | On a read-only mount, `ESTALE` fails the listing. On a read-only live mount, so does a concurrent removal of the directory |
| `samba-rmdir-ends-connection` | Samba lists a directory before it removes it, and with the mode 0644 the check gave `EACCES` | After `EACCES` the library reads the directory again, and accepts it if it has no names |

`listing-check-rejects-removed-directory` checks that a removed directory of a writable mount still ends its listing normally.
