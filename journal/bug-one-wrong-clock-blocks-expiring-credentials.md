# One wrong clock made a set refuse valid credentials

- **Found by:** A model that tested access control independently.
- **How it showed:** A leader whose clock was a day ahead refused a credential that was valid for 12 h, and kept leading. Calls timed out.
- **Cause:** Each server compared the expiry with its own clock. A new client also gave up at the first server's refusal.
- **Fix:** The replies to the polls for revocations carry the sender's clock, and credentials expire by the median. Raft's agreed time would not do,
  since followers and spares have no samples. A new client fails only if most of three servers refuse it, or one does and none answers.
- **Cost:** A step of all clocks reaches the expiry one poll later.
- **Tests:** `one-wrong-clock-blocks-expiring-credentials`.
