# The S3 gateway ignored headers of an upload (partly open)

Found by a model that tested the operator's tools independently. A body that differed from its checksum replaced the object with status 200, an append discarded the earlier content,
and encryption and some conditions had no effect.

**Cause.** rclone ignores those headers, and nginx passed them.

**Fix.** nginx refuses `x-amz-checksum-*`, appends, encryption and object locks, also as parameters of a presigned URL. It also refuses a change with `If-Unmodified-Since` or `x-amz-if-match-*`.

A second such model passed that deny list with `x-amz-checksum-sha512`, and with a copy source or a condition as a parameter, which emptied or removed the object.
nginx now has an allow list for `x-amz-*` parameters and for the headers that a version 4 signature lists. It cannot enumerate other headers, so they keep the deny list.
Uploads, downloads and presigned URLs of boto3 1.43, and an upload of the AWS CLI, were tried once and still work.

**Still open.** An unknown `x-amz-*` header outside such a signature is ignored. A signed `x-amz-content-sha256` is not compared with the body, and nginx cannot compute it. Refusing it would stop each client that signs its payload,
and the remedy, an unsigned payload, detects no more. TLS or `Content-MD5` detects corruption in transit.

**Cost.** AWS clients need `request_checksum_calculation = when_required` without TLS too.

**Tests.** `s3-upload-ignores-headers`, whose variant `signed` is an expected failure, `s3-change-ignores-further-headers`, and three more requests in `s3-request-is-misinterpreted`.
`s3-gateway-reports-checksum-of-upload` repeats a refused upload without the checksum, and keeps its assertion.
A second model checked that it still fails if nginx accepts the header and rclone serves the download.
