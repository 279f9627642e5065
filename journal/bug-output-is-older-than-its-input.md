# A buffered output was older than its input

Covers `output-is-older-than-its-input`. A model that tested the library independently found it.

A client read an open input and then wrote its output, just after a reply from another set that was 0.2 s late. The output's modification time preceded the input's in 8 of 8 rounds.

A buffered write gets the greater of the session's latest file time and its estimate of the servers' time. A late reply sets that estimate back by its delay,
and a read through an open handle did not raise the latest file time. `FileReader::try_read` now does, for every set of attributes from which it returns content.

The estimate is unchanged. So a buffered write can still be dated early by the delay of one reply, but not before any change that its client has seen.
