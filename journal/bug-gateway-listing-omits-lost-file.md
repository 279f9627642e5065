# A gateway's listing omitted a lost file (partly open)

Found by a model that tested the operator's tools independently. After a revival, both gateways listed a directory without the name of a lost file. `rclone sync` exited with 0, and deleted the last copy.

**Cause.** `stat` of that name gives `EIO`. Samba and `sftp-server` skip the name, and the preloaded library tested only the directory.

**Fix.** If `readdir` is called with `errno` set to `EIO`, the library repeats the `stat` of the previous name, and ends the process if that gives `EIO`.
On a read-only mount it does the same for `ESTALE`, which a snapshot gives in the slots of a revived set.
This relies on the caller's leaving `errno` unchanged, which the test checks for the documented versions.
A second such model found that Samba still omitted a symbolic link to a lost file, because the repeated `stat` did not follow it. It now does.

**Still open.** Samba answers a query for a lost file's exact name with `NT_STATUS_NO_SUCH_FILE`, presumably without a `readdir`.
Not tried: replacing `stat` in the library, which would affect each of Samba's operations.

| Attempt | Result |
|---|---|
| A `stat` of every name in the library | Rejected. Samba reads the directory for each new name. With 5,000 entries an upload took 0.06 s and a listing with `stat` 1.4 s. Uploads would also wait for every set, and fail beside a lost file |
| The library alone | With a lost name beside the buckets, rclone gave `NoSuchBucket` for an intact one. nginx now turns that into status 500 if the bucket's directory exists |

**Costs.** Until `shoal fsck --accept`, S3 listings and deletions below that directory fail too, because rclone lists each ancestor.

**Tests.** `gateway-listing-omits-lost-file` and its variants `samba`, `bucket` and `snapshot`. `samba-listing-omits-link-to-lost-file`, whose variant `exact` is an expected failure.
