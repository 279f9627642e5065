# `s3-listing-omits-keys-during-outage` (open)

Found by a model that tested release 0.4.0 independently. While a set is down, the S3 gateway answers a listing with success and without that set's keys.

**Promise:** an outage only delays calls or fails them, and every lookup sees acknowledged files.

**Trigger:** two members of set 2 are down for longer than request_timeout, which is 2 s here. With the default of 5 min, which was not tried, a client may time out
first. `rclone sync` from the documented gateway exits with 0, and deletes the client's copies of the omitted keys, which are then the only readable ones. With --control,
one member is down, and the set keeps its majority.

**Cause, from reading:** the local backend of `rclone serve s3` logs an entry whose lstat fails, here with ETIMEDOUT, and skips it. The gateway then returns the remaining
entries with status 200. The recipe in docs/gateways.md does not mention that.

**Proposed fix:** document it, and give the gateway's mount a client.toml whose request_timeout exceeds the clients' timeout, so that they fail first; advise `rclone
copy` or --max-delete.

**Same mistake:** a directory that the gateway's user cannot read is listed as empty, with exit code 0 (seen).

**Repeated:** 3 of 3, control 0 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
