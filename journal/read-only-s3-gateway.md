# The S3 gateway is read-only

Two faults of `rclone serve s3` remained after nginx had filtered its requests. An upload that failed inside rclone removed the key's earlier object, and a body that differed from its signed SHA-256 was stored with status 200.

| Option | Verdict |
|---|---|
| Versity's gateway, which serves a POSIX tree | Not tried: neither Debian 12 nor the mirror of conda-forge that the tests use has a package |
| MinIO, which conda-forge has | Not tried: its current releases store objects in their own layout, so mounts and the gateway would not share files |
| More rules in nginx | They cannot hash a body, or foresee a full quota |
| Refuse every change | Chosen. SMB and mounts still upload |

nginx routes only `GET` and `HEAD`. rclone has `--read-only` and its SFTP server `-R`, so a local request to rclone's port changes nothing either.
The mount stays writable: a read-only one would advance no access times, and `check_listing.so` would take a removed directory for a removed snapshot.

The second rclone process, its cache, the limit of one upload for each key and the rules for the headers of uploads are deleted.
So are 16 scripts that tested uploads, deletions and renames, with three expected failures. `s3-gateway-refuses-changes` has their requests.
