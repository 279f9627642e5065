# `s3-listing-omits-keys-during-outage`

Found by a model that tested release 0.4.0 independently. While a set was down for longer than `request_timeout`, the S3 gateway answered a listing with success and
without that set's keys. `rclone sync` exited with 0 and deleted the client's copies, which were then the only readable ones.

**Cause.** `Fs.List` of rclone's local backend logs an entry whose `lstat` fails and skips it. The error only counts towards the exit code of the process, which a server
never reports. No option changes that, also in the source that follows rclone 1.76.

**Fix.** As for [Samba](bug-samba-listing-omits-names-during-outage.md), the gateway's mount has `request_timeout = "520w"`. With the set restarted after 15 s, the
waiting sync succeeded and deleted nothing. With the mount killed instead, it failed and deleted nothing.

**Cost.** Requests that have to list an affected directory wait for the whole outage, also those for its other keys: rclone lists a directory to look up a name.

**Tests.** The script takes the mount's timeout from the page. It now ends the client after its timeout of 120 s, because rclone's repetitions would outlast the harness's
limit for a command.

**Still open.** From reading, `Fs.List` treats a failed `stat` of the directory itself as its absence, so the death of the mount during a recursive listing can omit keys.
[Unreadable directories](bug-s3-listing-omits-unreadable-directory.md) have their own entry.
