# A revival that undid a widening lost other files

**Found by** models that tested durability and the operator's tools independently.

**How it showed.** In `operator/revival-loses-later-creates` about 1,370 of 2,200 files that were published after the revival vanished. In
`durability/revival-loses-old-names` 13 of 30 old files of an intact set lost their names.

**Cause.** Other sets took their attachments from the lost history as proof that they had the copy. And the home removed its entries as soon as a majority of
each set had them.

**Fix.** An attachment from before the home reported a freeze is from a lost history, and the copy replaces it and all earlier entries. Every revival makes all
sets attach again. The home keeps its narrow entries until every voter of every set has the copy. A revived set copies them again before it attaches.
Refusing to widen while a member is down was rejected, since a large cluster nearly always has one.

**Cost.** One more request to each set for a widening. While a member is down, a home with such entries sends at most 10 requests a second. A revived set does not
copy again if it has since detached from a directory with the same detach bucket; `fsck` then reports the files without names.

**Tests.** The scenarios `revival-of-widened-home` and `revival-of-widened-share`.
