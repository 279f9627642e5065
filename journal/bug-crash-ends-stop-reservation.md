# A crash ended a `safe-to-stop` reservation (K53)

- **Found by:** A model that read the journal.
- **How it showed:** After the reserved server crashed and restarted, a second member was approved. K53 is fixed.
- **Cause:** Only the reserved server's memory held the mark.
- **Fix:** A majority of the other members holds it too. The server removes their marks when it gets a termination signal.
- **Cost and limits:** After a stop by SIGKILL the reservation lasts until `--cancel` or its expiry. Two cluster tests that used SIGKILL as the reserved stop now use SIGTERM.
  Open: a reservation is lost if all members restart, and a spare's if the spare does.
- **Tests:** `AdministrationTest.StopReservationSurvivesACrash`.
