# Monitoring keeps an unreachable leader

Found by a model that tested the core independently. It is an unreleased regression of the overload fixes that [an earlier fix](bug-queue-keeps-unreachable-leader.md) left.

**Symptom.** The clients' link to a leader is congested and then fails, while another host runs `shoal counters` twice a second. Calls stall for 35 s, and live clients lose their locks.

**Cause.** A queue prevented the handover while any connection but a server's had delivered bytes within 2 s. An administrator's requests and handshakes counted.

**Fix.** Each connection keeps the time of its own last input, and the listener takes the latest of those that may be clients'. So a handshake stops counting once it shows an administrator or a server.
Merely excluding the role would not do: a handshake has none yet. Nor can handshakes be ignored, because the queue of `stress/overload-is-reported-and-keeps-locks` can hold nothing else.

**Cost.** A leader with a queue visits its connections at each measurement of its traffic.

**Test.** `stress/monitoring-keeps-unreachable-leader`.
