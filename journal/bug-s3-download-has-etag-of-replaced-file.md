# `s3-download-has-etag-of-replaced-file` (its variant `unconditional` is open) and `s3-suffix-range-has-type-of-error`

Found by a model that tested [the S3 recipe](bug-s3-gateway-passes-every-request.md) independently. Beside renames, 5 and 16 of 150 requests with one version's `If-Match` returned the other version,
so a download in ranges could mix them. Without `If-Match`, 239 of 549 ETags were wrong.

**Cause.** rclone computes the ETag before nginx opens the file. nginx then compared only the modification time, in whole seconds.

**Partial fix.** nginx refuses every request with `If-Match`, and the comparison is deleted. `s3-request-is-misinterpreted` therefore expects status 501 for its two such requests, and has a range without the header.

**Cost.** A client that sends `If-Match` with its ranges must download in one request, which returns one whole version.

**Still open.** The ETag of a download can be that of the replaced file.

| Attempt | Result |
|---|---|
| Comparing the time, as the recipe did | Versions can have the same second, and a renamed file can be older. The test gives both the same time |
| Serving downloads from rclone | It mixed the length of one version with the content of another: `s3-download-mixes-renamed-versions` |
| A second checksum after the `open` | Not built: nginx runs no step between its `open` and the reply, and the first version may have returned |
| No ETag in downloads | Not built: clients could no longer verify any download |

**Test.** The finder's script raced. This one renames the file at the end of the gateway's `md5sum`.

**The suffix range.** The same model saw `Content-Type: text/xml` and no ETag for `Range: bytes=-100` of 10 bytes. rclone answers it with status 416, and nginx copied that error's type.
The reply now has neither header. A refusal would break readers of file footers, and nginx cannot drop the range from its check, since the signature may cover it.
