# A server forgot its stop reservation when it became a spare

**Found by** a model that tested the operator's tools independently: `erasure-drops-stop-reservation`. `safe-to-stop` approved two members of one set.

**Cause.** The reservations belonged to `NodeService`, which a server destroys with the replica that it erases. The server then joined another set, whose members had no copy of the reservation.

**Fix.** Storage and configuration servers pass the reservations to the next `NodeService`. That covers the servers of a drained set too. Only the storage server's case has a test, the script.
