# `refused-s3-upload-deletes-protected-file`, `interrupted-s3-upload-deletes-object` and K20 (open)

The first was found by a model that tested release 0.4.0 independently: an S3 upload to a file with the mode 0444 fails, and the file no longer exists. In the second, an
upload whose client is killed destroys the key's earlier object.

**Cause.** In rclone 1.73, `PutObject` (cmd/serve/s3/backend.go) writes to the key itself, and calls `Remove` on it after any error of the copy or the close, also if it
never opened the file. No option guards that call. `DeleteObject` makes the same call, so permissions that refuse one refuse both.

| Attempt | Result |
|---|---|
| `--immutable` on the server | The protected file is still deleted |
| `--vfs-cache-mode writes --vfs-write-back 0s`, which saves through a temporary name at the close | The first script passes, but only because the protected file is replaced. An interrupted upload still destroys the earlier object. Not adopted |

**Next step.** In the source of rclone 1.76, `PutObject` writes to a temporary name and renames it. The newest build available for testing was 1.73.3. Once 1.76 can be
tested, require it and delete the markers. `Gateway.start_partial_upload` must then wait for the temporary name.

Both scripts are expected to fail.
