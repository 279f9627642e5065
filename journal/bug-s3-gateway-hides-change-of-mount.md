# `s3-gateway-hides-change-of-mount` and `s3-gateway-reports-time-of-upload`

Found by a model that tested release 0.4.0 independently. After a mount rewrote an uploaded object without changing its size, `rclone copy` from the gateway exited with 0
and kept the old content.

**Cause.** In rclone 1.73, `PutObject` (cmd/serve/s3/backend.go) keeps an upload's headers in memory by key. `HeadObject` and `GetObject` copy them over the file's own
time unconditionally, so no option of the server helps.

**Fix, for the documented client.** Its configuration has `global.checksum = true`, so it compares ETags, which the gateway computes from the current content.

**Rejected.** `--use-server-modtime` relies on `Last-Modified`, which `HEAD` takes from the same stored headers (from reading).

**Cost.** The client reads each local file whose size matches. The setting applies to the whole command that uses the remote.

**Fix, for every client.** The reported time stayed wrong, which `s3-gateway-reports-time-of-upload` shows. nginx now sends each read first to a
[second rclone process](bug-s3-listing-omits-unreadable-directory.md), which has seen no upload, and replaces the stored time with that reply's `Last-Modified`.
Serving reads from the second process alone was rejected, because it would hide all user metadata.

**Costs.** Times have whole seconds, as they had after a restart of the gateway. `Last-Modified` of an upload with `X-Amz-Meta-Mtime` is that time, not the upload's.

**Later.** [The next recipe](bug-s3-gateway-passes-every-request.md) lists only through the second process, and serves downloads from nginx.
