# `interrupted-s3-upload-deletes-object` and K20

Found by the model that first tried the S3 gateway: an overwrite whose client was killed destroyed the key's earlier object.

**Cause.** In rclone 1.73, `PutObject` writes to the key itself and removes it after any error, also one of reading the request.

**Fix.** nginx receives the whole body before it contacts rclone, and does not abandon a request whose client has gone. So no fault of a client or its network reaches rclone.

**Costs.** The gateway's host stores each upload once more, also before its signature is checked. The reply comes only after the copy to the volume, so the documented client has a timeout of 24 h.

**Tests.** The script waited for the partial upload on the volume, where it no longer appears. It now accepts one in nginx's buffer too, and still fails with the former recipe.
`s3-loses-upload` streams its last upload directly to rclone, so that the leader still dies while the file is written.

**Still open.** [A failure inside rclone](bug-refused-s3-upload-deletes-protected-file.md) destroys the earlier object.
