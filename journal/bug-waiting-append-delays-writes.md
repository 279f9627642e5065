# Limit: a waiting append delays other writes to its file

K36, found by reading. Neither part gives an error or a wrong result.

- While the set of a file's last chunk is down, an append keeps its turn in `StripeGate`. Reproduced with two sets: each write beyond the first MiB took 2.0 s and succeeded,
  and those within it were not delayed. A write that passed at once would fence every append in progress.
- A transaction that holds locks yields to an older one instead of queueing (`must_yield`), which is what prevents a deadlock between sets. This was not changed.
