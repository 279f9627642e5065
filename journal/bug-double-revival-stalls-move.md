# The redirect of a lost handoff stalled its move and its clients

**Found by** a model that tested the operator's tools independently, with its script `double-revival-stalls-move`.

**How it showed.** The survivors of a move's source and destination had both missed the handoff. In 3 of 16 runs the move then failed for good with
"cannot restore the wide entries of revived set". While the rebalance was paused, a new client got `ETIMEDOUT` for old files if its seed server had the redirect.

**Cause.** A layout kept a redirect until a later epoch superseded it, and passed it on. But a revival can undo the handoff. The destination then refused the slots, and nobody asked the source.
The source's own scan before a handoff (`bug-request-precedes-entry-restoration.md`) followed the redirect too, which made the stall permanent.

**Fix.** A layout keeps the recorded owners beside the redirects, and its deltas carry both. It drops its redirects when its revival count rises, and ignores those of a delta with a lower count.
A source whose handoff still holds repeats the redirect in its next refusal. That one is accepted for the requested slots at any count, since the source may be cut off from the store.

**Failed attempt.** The source scanned with a private layout, built from the sets' own reports. The move then finished, but clients still followed the redirect until it did.

**Cost.** A second slot map in each process. After a revival, one more refusal for each process and unrecorded handoff. Those slots then need an answer of the source.

**Tests.** The scenario `revival-with-redirect-of-lost-handoff`, and `VolumeLayout.RevivalDropsRedirectsUntilTheSourceRepeatsThem`.
