# A revived set that adopted a move did not restore a wide directory's entries

**Found by** a model that tested durability independently.

**How it showed.** In `durability/revival-after-move-loses-old-names` 21 of 21 old files lost their names.

**Cause.** An acquisition of slots forbids the restoration, since it may bring newer entries. An adopted move brings none, but counted as one.

**Fix.** The set keeps the time of its last import before the revival, and the restoration compares with that. It omits the slots that were imported later.

**Cost.** Two fields in the set's identity.

**Open, from reading.** The removal of a wide directory in the same detach bucket between the revival and the restoration still prevents it.

**Tests.** That script, and the scenario `revival-after-widening-and-move`.
