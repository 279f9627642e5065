# Repairs were written to an unreadable file

**Found** by the random simulation, seeds 22005285, 22016233 and 22020877: `fsck` kept reporting `scrub: unrepairable_count=4` for one member, although both peers had intact copies.

**Cause.** A server appends the copies that it fetches from peers to one repair pack. That file had become unreadable but still accepted writes. Each scrub therefore appended the same blobs to it again, logged them as repaired,
and could not read them. This ended only when the pack was full, or at a restart. Reads succeeded through the peers, but those blobs had only two usable replicas.

**Fix.** `RepairPack::append_blobs` starts a new pack if one of the damaged blobs lies in the open one. The earlier pack is freed like any other segment. No format changes.

**Cost.** Each batch of repairs that includes a blob of the open pack leaves one more small file. If an unreadable pack first receives other files' blobs, that scrub still reports them, and the next one repairs them.

**Test.** `EngineDamageTest.RepairsTheBlobsOfAnUnreadableRepairPack`. Without the fix, its second scrub reports 2 unrepairable blobs. The three seeds pass with it.
