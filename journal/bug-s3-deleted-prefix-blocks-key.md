# `s3-deleted-prefix-blocks-key` (its variant `removed` is open) and `s3-upload-blocks-other-bucket`

Found by a model that tested the S3 recipe independently. After the deletion of `output/part`, an upload to `output` gave status 500 without a reason.

**Cause.** The deleting process cannot call `rmdir`, so that [a job keeps its directory](bug-s3-gateway-passes-every-request.md). A file cannot replace that directory.

**Fix: a clear refusal.** If rclone fails an upload and the key is a directory, nginx answers with status 409 and says that only a mount can remove it. A check before rclone's would reveal directories without a signature.
Passing a deletion of `output/` to the uploading process was rejected: from reading, it removes a file of that name too, and every empty parent.

**Still open.** The model that fixed it found that the upload gives status 500 for up to a minute after the directory's removal, as does one to `name/key` after the deletion of the uploaded object `name`.
The earlier name stays in rclone's cache directory until its next cleanup. In one trial both uploads succeeded 75 s later.
A shorter `--vfs-cache-poll-interval` would only shorten that. Without the cache, uploads write in place, which lost data.

**The other bucket.** The finder read that the key of `limit_conn` omitted the bucket, and the test confirmed status 503 for concurrent uploads of one key to two buckets.
It now has the bucket and the path's last 192 bytes, instead of 250, to stay within nginx's 255. Concurrent uploads of keys that share those still get status 503.
