# `s3-gateway-hides-change-of-mount`

Found by a model that tested release 0.4.0 independently. After a mount rewrote an uploaded object without changing its size, `rclone copy` from the gateway exited with 0
and kept the old content.

**Cause.** In rclone 1.73, `PutObject` (cmd/serve/s3/backend.go) keeps an upload's headers in memory by key. `HeadObject` and `GetObject` copy them over the file's own
time unconditionally, so no option of the server helps.

**Fix, for the documented client.** Its configuration has `global.checksum = true`, so it compares ETags, which the gateway computes from the current content.

**Rejected.** `--use-server-modtime` relies on `Last-Modified`, which `HEAD` takes from the same stored headers (from reading).

**Cost.** The client reads each local file whose size matches. The setting applies to the whole command that uses the remote.

**Still open: `s3-gateway-reports-time-of-upload`.** The reported time is still wrong, and misleads other clients that compare it. In the source of rclone 1.76, `getMeta`
drops the headers once the file's size or time differs. The newest build available for testing was 1.73.3. A proxy that sends reads to a second gateway process would also
avoid the stored headers, but would hide all user metadata; it was not tried.
