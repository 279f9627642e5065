# A listing failed because of an outage that did not concern the call

Models that tested the namespace and the library independently found these scripts, which are also the tests.

| Script | Cause | Fix |
|---|---|---|
| `listing-expires-in-outage` | A round of pin renewals began only after every set had answered the last. A paused leader also counted its pause | Rounds do not wait for each other; the script still failed with that alone. A pause restarts the ages of pins (`ListingOutageTest`) |
| `listing-returns-old-timeout` | A call returned the stored error of an earlier prefetch | It reads that page again |

A call that joins a running prefetch still inherits its earlier deadline. A client that is paused for 10 minutes still loses its pins.
