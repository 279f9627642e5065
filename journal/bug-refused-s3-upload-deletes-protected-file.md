# `refused-s3-upload-deletes-protected-file` (open)

Found by a model that tested release 0.4.0 independently. An S3 upload that is refused because the file is write-protected deletes that file.

**Promise:** docs/gateways.md admits only that "An interrupted upload destroys the key's earlier object". Here nothing is interrupted, no byte is written, and the client
gets an error.

**Trigger:** a bucket holds a result with the mode 0444, as pipelines leave their outputs. A client uploads 3 MiB to that key. The gateway's open gives EACCES, the client
exits with 1, and the earlier file no longer exists. With --control, the file has the mode 0644, and the upload replaces it.

**Cause, from reading:** after any failed write, `rclone serve s3` removes the key, also if it never opened the file. Removal needs only write permission on the
directory. The recipe in docs/gateways.md writes in place.

**Proposed fix:** state it in docs/gateways.md, and advise sticky bucket directories with files of another owner, --read-only, or --immutable on clients. A gateway that
uploads to a temporary name would remove the cause.

**Same mistake:** any other error of the open or of a write, such as EDQUOT (from reasoning).

**Repeated:** 3 of 3, control 0 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
