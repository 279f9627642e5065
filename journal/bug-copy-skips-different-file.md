# `shoal cp --resume` and `--overwrite` skipped a different file

Found by a model that read the code (K21). A file with the size, mode and modification time of its source was skipped, with exit code 0.

**Cause.** Nothing else was compared.

**Fix.** The content, link target, ACL, owner and `user` attributes are compared too. That also covers a killed writer's data, which need not change
the time. `--resume` still replaces a matching file by a hard link, since the source's links must be preserved; the content is now known to be equal.

**Cost.** A resumed copy reads each skipped file on both sides.

**Open.** A copy can contain part of a write that is still in progress, as a `read` can. A copy is no snapshot, so that breaks no promise.

**Tests.** `CopyDetectsDifferencesWithEqualSizeAndTime`.
