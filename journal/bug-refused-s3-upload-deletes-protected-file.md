# `refused-s3-upload-deletes-protected-file` (fixed) and `s3-upload-with-wrong-checksum-deletes-object` (open)

Found by a model that tested release 0.4.0 independently: an S3 upload to a file with the mode 0444 fails, and the file no longer exists. An upload with a wrong `Content-MD5` has the same
result, and from reading so has an exceeded quota. [An interrupted client](bug-interrupted-s3-upload-deletes-object.md) no longer has.

**Cause.** In rclone 1.73, `PutObject` (cmd/serve/s3/backend.go) writes to the key itself, and calls `Remove` on it after any error of the copy or the close, also if it
never opened the file. No option guards that call.

**Partial fix.** [The recipe](bug-s3-gateway-passes-every-request.md) now has the second attempt below, so a protected file is replaced as by `mv`. A wrong `Content-MD5` still removes the key.
So did an exceeded quota in one trial, and both versions now count towards it. The client's repetition then has the earlier version's space.

| Attempt | Result |
|---|---|
| `--immutable` on the server | The protected file is still deleted |
| `--vfs-cache-mode writes --vfs-write-back 0s`, which saves through a temporary name at the close | The script passes, but only because the protected file is replaced. From reading, a failed save still removes the key, and each overwrite would need quota for both versions |
| rclone's SFTP backend | The protected file is still deleted |
| The same with `sftp-server -P remove`, so that the process for uploads cannot remove files; nginx would send deletions to another | The protected file survives. But an upload with a wrong `Content-MD5` then leaves its corrupt content under the key, where readers cannot detect it |
| Debian's rclone 1.75.2, whose upstream source has the fix | Debian's build has no `serve s3`. The newest build available for testing that has it is conda-forge's 1.73.3 |
| Preloading a library, as for listings, that refuses the removal | Not built. rclone does not call the C library, and `PutObject` closes the file before the removal, so a refused removal leaves the corrupt content as above |
| Uploading into a staging directory, and renaming afterwards | Not built. The signature covers the path, and nginx can run no step between a successful reply and the client |
| Hiding existing files from the uploading process with a filter, so that it has nothing to remove | Not built. `PutObject` ends with a `stat` of the key, and corrupt content would stay as above |
| Staging, with `X-Accel-Redirect` to a WebDAV `MOVE` in nginx as the later step | Not built. The staging tree would need every bucket, in that bucket's project, and files would not inherit their directory's group and ACL |
| Another gateway | Neither Debian nor conda-forge has versitygw or S3Proxy |

**Next step.** In the source of rclone 1.75.2, `PutObject` writes to a temporary name and renames it. Once such a build can be tested, require it and delete the marker.
