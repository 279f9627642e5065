# The S3 gateway passed every request to rclone

A model that tested the mount and its gateways independently found the first eleven. The model that fixed them found the last three by reading rclone 1.73.3 and its S3 library.

| Script | How it showed | Cause in rclone | Now |
|---|---|---|---|
| `s3-listing-is-empty-after-rmdir` | A recursive listing had no keys, and `rclone sync` deleted every copy | A subdirectory that vanishes empties the whole reply | Refused |
| `s3-listing-never-ends` | The pages of a listing repeated for ever | A marker is looked up by equality, in files and directories separately. Files are sorted by time, so from reading, a change of the marker's file also skips all later keys | The second page is refused |
| `concurrent-s3-uploads-destroy-object` | One upload succeeded, and the key was gone | Both wrote one file | A rename, and one upload for each key at a time |
| `s3-upload-changes-other-key`, `s3-upload-overwrites-symlink-target` | An upload changed a link's other name, and `original/` emptied `original` | Writes in place; a key is normalized | A rename, `nosymfollow`, and such keys are refused |
| `s3-download-mixes-renamed-versions` | The new content with the old length | The size and the content are read by path at different times | nginx serves one open file |
| `s3-gateway-reports-checksum-of-upload` | An outdated checksum | An upload's headers are kept in memory | The same |
| `s3-gateway-denies-keys-after-mount-dies` | Status 404 for an existing key | Every failed `stat` means an absent key | nginx decides that a key is absent, and checks the mount |
| `s3-delete-removes-parent-directories` | A job lost its working directory | `--no-cleanup` has no effect | The deleting process cannot call `rmdir` |
| `s3-delete-of-private-key-succeeds` | Status 204, and the file stayed | The local backend lists an unreadable directory as empty | The SFTP backend deletes |
| `s3-rename-of-large-object-fails` | An error | `UploadPartCopy` is missing | Copies are refused, and the client transfers the object |
| `s3-request-is-misinterpreted` | `PUT ?tagging` replaced the object, `DELETE ?tagging` removed it, conditions were ignored, and a body with a trailing checksum was stored with its framing | Unknown parameters and headers are ignored | Refused. nginx evaluates the conditions of a download |
| `s3-listing-is-unsorted` (open) | Keys are in the order of their times | The pager sorts so | |
| `s3-upload-with-wrong-checksum-deletes-object` (open) | [Its own entry](bug-refused-s3-upload-deletes-protected-file.md) | | |

**Fix.** One rule replaces the checks for single bugs: nginx has a list of the requests that some process answers correctly, and refuses all others. The process that uploads serves no read.
Each script of a fixed bug fails with the former recipe.

**Costs.** The recipe is longer. Recursive listings, listings of over 1,000 names (`s3-listing-never-ends.complete`, open), copies and `DeleteObjects` fail, so `aws s3 sync` does too. User metadata, which a restart lost, is never returned.
An overwrite needs quota for both versions, and an upload is stored twice on the gateway's host. Each ETag takes a process: a listing of 1,000 small files took 14 s at a load average of 130. nginx's workers now wait for the mount.

| Attempt | Result |
|---|---|
| A newer rclone | conda-forge's newest is still 1.73.3 |
| Reads from a snapshot | Not built: a client would not read its own upload |
| A directory cache that nginx clears before each listing | Not built: one listing would clear it during another, and the pager would stay wrong |
| Larger pages, so that no marker is needed | The library limits them to 1,000 names |
| Sorting a listing in nginx | Not built: it needs a program of our own that rewrites replies, and one page of a longer listing would still have the wrong keys. The client that is known to rely on the order, `aws s3 sync`, is refused |
| `global.disable` in the client's configuration | It has no effect, so the client needs a variable |
| `add_header ETag` with an empty value | It removes the ETag of an upload's reply |
| The whole key for `limit_conn` | nginx skips the limit for over 255 bytes, so it gets the key's end. The test has long keys |

**Still open, from reading and without a test.** rclone reports `NoSuchBucket` if the mount dies after nginx's check of it.
A replaced file's ETag has [its own entry](bug-s3-download-has-etag-of-replaced-file.md).

**Tests.** The finder's scripts share a helper now. `concurrent-s3-uploads-destroy-object` has long keys too, `s3-upload-changes-other-key.marker` accepts status 501, `s3-listing-never-ends` accepts it except in its new variant,
and `s3-listing-is-empty-after-rmdir` overrides the client's variable, so that it still sends recursive listings.
`s3-loses-upload` can no longer stream to the volume. It limits rclone's bandwidth, stops rclone while the temporary file is incomplete, and kills that file's leader; this upload now passes through nginx.
