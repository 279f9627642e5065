# `s3-gateway-hides-change-of-mount` (open)

Found by a model that tested release 0.4.0 independently. After a mount rewrites an uploaded object, the S3 gateway keeps giving the upload's time, so a copy stays stale.

**Promise:** docs/gateways.md gives the options with which the gateway shows "the changes of other mounts", and names the modification time as the one item of metadata
that is stored.

**Trigger:** a client uploads sheet.csv through the documented gateway. A job corrects one character through a mount. `rclone copy` from the gateway then exits with 0,
transfers nothing, and keeps the old content, until the gateway restarts. With --control, the first version is written through a mount too.

**Cause, from reading:** `rclone serve s3` keeps each upload's headers in memory by key, with X-Amz-Meta-Mtime, and returns them for HEAD and GET whatever the file's time
is. The recipe in docs/gateways.md neither avoids nor mentions that, and tests/faults/integrations/gateway.py always downloads to a new file.

**Proposed fix:** document it, and give the client --checksum or --use-server-modtime (the latter copied the new content).

**Same mistake:** a key that a mount removes and creates again inherits the headers too (from reasoning).

**Repeated:** 3 of 3, control 0 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
