# The configuration store added a storage server to its group

- **Found by:** A model that tested the operator's tools independently.
- **How it showed:** A storage server at a failed configuration server's address joined the store, and diverged.
- **Cause:** Any disk without a group counted as the new disk of the member at that address.
- **Fix:** A reply states whether its sender joins groups by address, which only configuration servers do. The replacement of a disk and the formation of a store both require that.
- **Cost and limits:** None.
- **Tests:** `store-adopts-storage-server`. The formation has no test.
