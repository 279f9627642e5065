# A configuration store that went back in time erased an intact set

Found by a model that tested durability independently: `store-rollback-erases-set`. The store forgot set 2, formed another with that id,
and ordered the members of the first to erase their data.

**Cause.** The controller ignored heartbeats with a later version or an unknown set, and identified a set by its id alone.

**Fix.** `RollbackDetector` stops all changes and assignments while a server reports a later layout, an unknown set, or another instance
of a known id. A set's instance id is derived from its initial members' random ids. The status is `degraded` and names the remedy, a restore.

**Cost.** No failed member is replaced until the restore. Sets from before disk format 4 have no instance id.
A store that hears no former server can still issue an id twice; it then stops without erasing either set.

**Tests.** The scenarios `store-snapshot` and `reused-set-id`.
