# Stop checks and removed servers

## Problem

`shoal safe-to-stop` passed during an overlapping restart. That run left no record of the order of events. Reading the code
showed three ways, of which the first needs no timing at all:

1. The check reserved nothing. Two callers that each name another member of one set both pass, and both stop theirs.
2. After SIGTERM a server hands over and flushes its index, and meanwhile answered the check as a working follower.
3. The direct questions went to a set's desired members, not its voters. During a replacement, a departing voter was judged
   by heartbeats alone, and a voter and the learner could be stopped together, although the learner may be promoted first.

A stale status was the first guess, and wrong: the check already asked the members themselves.

## Options

All were compared on paper; nothing here depends on speed.

| Option | Verdict |
|---|---|
| A stopping server waits until its set can spare it | Rejected. A whole cluster could not be shut down, and systemd sends SIGKILL in the end |
| A reservation in the configuration store | Rejected. Each one changes the configuration version, which fails other callers' `--expected-version`. Ending it at the restart needs a boot count, which configuration servers do not report to their leader |
| A reservation on the other members | Only as a fallback. It covers a server that does not answer, but then nothing identifies that server's restart, so each such restart blocks the set for the whole duration |
| A mark in the memory of the server to be stopped | Chosen. The restart ends it, it is the same for both kinds of server, and no stored format changes |

Each caller marks its servers and then asks the others, so of two concurrent callers at least one sees the other. A check before
the marking keeps a caller that loops from blocking the rest. Marks have ids, so a refused caller removes only its own.

That left two sequences of successful checks that stop two members. Both were reproduced with real processes:

1. A server is down during its check, so it holds no mark. It rejoins before its administrator stops it, and another check passes.
2. Two callers reserve one server, or one does while the other is stopping it. The first restart ends both marks.

In these cases the other members now hold the mark, and the check fails unless a majority has it. No restart can be attributed to
the caller, so that mark lasts until `--cancel` or the end of the duration. A caller that checks one server twice pays that wait too.
Refusing a server that is down would have blocked the restart of every host with a dead disk.

A crash after the check also ends a mark. That is a failure during the stop, like a crash of another member, which no check covers.

`remove-server` and `replace-server` need no reservation. A set promotes the new member before it removes the old one, and takes
no step that leaves it without an available majority.

## Removed servers

A removed server that still ran was recorded like one that was never added. It was listed as down for `replacement_delay`
after its stop, and `shoal add-servers` without names added it again. Forgetting every silent registered server after 5 s would
have hidden a new server that crashes, so the record has a flag instead.
