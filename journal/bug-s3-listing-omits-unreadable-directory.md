# `s3-listing-omits-unreadable-directory`

Found by the model that fixed [listings during an outage](bug-s3-listing-omits-keys-during-outage.md). After a job gave its directory the mode 0700, the S3 gateway listed it as empty,
and `rclone sync` deleted the client's copies.

**Cause.** `Fs.List` of rclone's local backend returns an empty listing for a directory that it may not open, whatever the options.

**Fix.** rclone's SFTP backend reports that error. nginx sends each `GET` and `HEAD` first to a second rclone process, which reads the mount through a local `sftp-server`, and fails the
request if that one does. A change of the mode between the two requests escapes the check.

| Attempt | Result |
|---|---|
| `CAP_DAC_READ_SEARCH` for the gateway | Rejected: it would publish private files |
| One process, with the SFTP backend | The script passes. But OpenSSH's server takes an error of `readdir` for the end of the directory, which the local backend reports (from reading). It also stores times in whole seconds, and needs a process for each ETag |
| `--sftp-server-command` to start the server | rclone never reuses or closes such a connection: one short trial left 619 processes. As the `--sftp-ssh` command, the server is pooled |
| `gesftpserver`, which fails a listing if the `lstat` of an entry fails | It also detects the mode 0744. But from reading it fails with `ENOENT` when an entry is removed meanwhile, which rclone takes for an empty directory, so any removal could disable the check |

**Costs.** Each read lists its directories twice: 20 small `GET` requests took 1.3 s instead of 0.6 s on a loaded machine. The second process logs a broken pipe for a large `GET`, because nginx
reads only the headers. One private directory fails every recursive listing that includes it.

**The variant `unsearchable`.** With the mode 0744, the directory opens and each `lstat` fails. Both backends skip such entries.
`sftp-server` now preloads [the library of the Samba recipe](bug-samba-listing-omits-names-during-outage.md), which ends it, so the check fails with a lost connection.

**Still open.** rclone makes its system calls without the C library, so the first process cannot preload it. If the mount dies after the check and during that process's
last directory, it omits the remaining names (from reading). No test forces that moment.

**Later.** [The next recipe](bug-s3-gateway-passes-every-request.md) lists only through the second process, and serves downloads from nginx.
