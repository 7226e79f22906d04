# A suspension left out the last close if one read failed

Found by `FailingReadsTest`, which fails each route and each file of 17 of the exchange's commands in turn. It found nothing else.

The command exited with 0 and without the line that the account's bids count in the auction that had just closed. On a second machine that line is the only sign of a miss.

**Cause.** The error of that read was swallowed. **Fix.** It ends the command like any other: the order has taken effect, its reach is not known, and the exit code is 3. That is also the cost.
