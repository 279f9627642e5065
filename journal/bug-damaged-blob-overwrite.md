# A read of a damaged blob failed if the file was overwritten meanwhile

Found by a model that tested the storage engine independently: `damaged-blob-overwrite-gives-eio`. Up to 43 of 600 reads gave `EIO` beside two intact replicas.

**Cause.** The peers had removed the blob before the leader asked for it, which counted as proof that no copy was intact.

**Fix.** A failed repair is final only if the key still names that blob. Otherwise the request is repeated. That also covers batch reads
and defragmentation. There is no cost.

**Test.** `ReadOfADamagedBlobIsRepeatableIfTheBlobIsRemovedMeanwhile`.
