# A rebuilt member decided a dispute for the damaged replica

**Found by** a model that tested the servers independently. It is the rest of K7.

**How it showed.** In `durability/rebuild-decides-dispute` the third member returned, and was rebuilt from the damaged one. The intact leader was taken out of service, and `getxattr` returned a flipped bit.

**Cause.** A dispute stopped only new members. A voter's copy counted as an independent digest.

**Fix.** A replica serves no part of a checkpoint while its membership is disputed.

**Cost.** A dispute whose third member cannot catch up from the log needs a revival.

**Open.** A rebuild that ends before the difference is detected still copies it.

**Test.** That script. It first required the third member to rejoin. It now accepts the refusal too, and then requires that a revival restores the value.
