# A slow write was taken for a dead one

Models that tested the system under load and with packet delay found `write-burst-livelocks`, `concurrent-rewrites-give-eio` and
`delayed-writer-starves-beside-appender`. This also covers K34. Without write leases, every write beyond the first chunk takes this path.

| Cause | Rule |
|---|---|
| An open write expired after 10 s, also while it waited in a queue. Its repetition joined the same queue | A reservation that follows a fence shows that its writer lives. It does not expire before its request's deadline |
| An append fenced it after 500 ms, at every attempt | Appends and holes wait up to 10 s for such a repetition |
| The inode listed 256 fenced epochs, and dropped those of live writers | A change of size, an append or the abandonment of a write waits while it could drop an epoch whose deadlines have not passed |
| A deadline allows for clock error, so it passes after 80% of the timeout, when the writer still waits | An epoch is protected for at least the default timeout plus that error, which is 6 minutes |
| The client's loops had no total timeout | A fenced write or append is not repeated after `request_timeout` |

The deadlines are in the leader's memory, so no log entry changed. After a failover each write can be fenced once more.
A new leader or owner gives the writes that it inherits those 6 minutes. Fences that can wait leave 36 entries of the list to the expiries of that time.

## Options that were rejected

Protecting every first attempt until its deadline would send no byte twice. But a killed writer's file would stay uncached for 4 minutes.

## Cost and limits

In the script's burst, 448 MiB took 62 s and 712 MiB of traffic, where the link needs 40 s. A writer that dies in a repetition delays an append by up to 10 s.
A write that needs over 10 s beside continuous appends ends with `ETIMEDOUT`.
Fences for expired locks and overdue writes do not wait. With a `request_timeout` of over 6 minutes, the protection can end after 80% of it.

## Tests

The three scripts, and the scenarios `fenced-write-across-failover` and `write-fenced-by-appends`.
