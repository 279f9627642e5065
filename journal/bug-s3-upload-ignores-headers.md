# The S3 gateway ignored headers of an upload (partly open)

Found by a model that tested the operator's tools independently. A body that differed from its checksum replaced the object with status 200, an append discarded the earlier content,
and encryption and some conditions had no effect.

**Cause.** rclone ignores those headers, and nginx passed them.

**Fix.** nginx refuses `x-amz-checksum-*`, appends, encryption and object locks, also as parameters of a presigned URL. It also refuses a change with `If-Unmodified-Since` or `x-amz-if-match-*`.

**Still open.** A signed `x-amz-content-sha256` is not compared with the body, and nginx cannot compute it. Refusing it would stop each client that signs its payload,
and the remedy, an unsigned payload, detects no more. TLS or `Content-MD5` detects corruption in transit.

**Cost.** AWS clients need `request_checksum_calculation = when_required` without TLS too.

**Tests.** `s3-upload-ignores-headers`, whose variant `signed` is an expected failure, and three more requests in `s3-request-is-misinterpreted`.
`s3-gateway-reports-checksum-of-upload` repeats a refused upload without the checksum, and keeps its assertion.
