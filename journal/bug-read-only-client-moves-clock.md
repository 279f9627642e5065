# A read-only client could move a set's clock

- **Found by:** Reading the code (K43). The cluster test confirmed it on running servers.
- **How it showed:** One pin of a listing, with a clock a day ahead, moved the logical clock of every set by a day.
- **Cause:** Each log entry raises the clock to that of its request, and read-only clients cause entries: pins, shared locks and page leases. A listing also raises it to its timestamp.
- **Fix:** The leader removes the clock from a read-only client's request. Such a client changes no file, so it needs no order of file times.
  A listing, or a read of a wide directory's time, must still raise a set's clock to that of another set. If its timestamp is up to 0.5 s ahead, the leader waits until then.
  Otherwise it asks every set for its clock, and refuses a timestamp that none has reached.
- **Cost:** A read-only client's pinned listing of a wide directory can wait for the difference between two sets' clocks.
- **Limits:** A client that may write can still move the clock. It is trusted with the whole namespace.
- **Tests:** `ReadOnlyClockTest.RaisesAClockOnlyToThatOfAnotherSet`.
