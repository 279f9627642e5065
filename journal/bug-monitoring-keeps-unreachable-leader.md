# Monitoring keeps an unreachable leader (open)

Found by a model that tested the core independently: `stress/monitoring-keeps-unreachable-leader`, an expected failure. It is a regression of the overload fixes that [an earlier fix](bug-queue-keeps-unreachable-leader.md) left.

**Symptom.** The clients' link to a leader is congested and then fails, while another host runs `shoal counters` twice a second. Calls stall for 35 s, and live clients lose their locks.

**Cause.** A queue prevents the handover while any connection but a server's has delivered bytes within 2 s (`record_client_input`). An administrator's requests and handshakes count.

**Proposed fix, not tested.** Count only connections that have delivered a late request, and handshakes that have lasted long. A handshake has no role yet, so excluding administrators is not enough.
A fix must keep `stress/overload-is-reported-and-keeps-locks` passing, whose queue can hold only handshakes.
