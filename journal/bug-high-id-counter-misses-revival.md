# A set with a high id counter freed old files before the repair

**Found by** a model that read the code.

**How it showed.** In the simulator a set's counter was above 2^35, and a revival left one of its files two names and one link. The removal of one name freed the file.

**Cause.** A file predates revival N if its id is below N times 2^35. A set passes that bound after as many ids, or after 8 revivals under an earlier release, which each skipped 2^32.

**Fix.** A set that learns of a revival takes a number whose bound is above its counter. Heartbeats report it, and the store adopts the greatest.
A handoff passes the source's number with its counter, so that ids from after a revival do not give it a second number.

**Cost.** One field in the heartbeat. Such a set takes its number with its next command. If a repair has finished by then, `shoal status` asks for another.

**Limit,** from reading. A second revival before the store has adopted that number is not counted by that set.

**Tests.** The scenario `revival-with-high-id-counter`, which raises the counter in a handoff, and `Move.ImportedIdCounterGivesARevivalNoSecondNumber`.
