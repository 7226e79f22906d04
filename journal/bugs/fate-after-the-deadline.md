# A bid's fate came up to 5 s after the client's deadline

**Found by** a long sweep of the simulator: seed 20016695 on commit 71cc8e7.

**How it showed.** A listing reached the log 11 s after its close. Enough validators said `unknown_auction` 8.2 s after the close, while another still held a copy.
The bid had no fate 13 s after the close, though the manual promises one within 9 s.

**Cause.** A refusal that is not final [waits 5 s for the copies that are out](refusal-from-a-stale-view.md). That timer took no notice of the deadline.
A comment had been changed to say 14 s, and the manual and the simulator had not. 2.0.0 does not have the wait.

**Fix.** The wait ends at the deadline, which is read again when it comes, since it moves from 3 s to 9 s if a validator holds the bid. The simulator's check is unchanged.

**Cost.** A receipt that comes after the deadline is not waited for. The bid is `Unknown`, as any other is by then.

**Test.** `LateRefusalTest`. Two of its three cases fail without the fix, and the third guards against ending the wait at 3 s. The seed passes on 71cc8e7 with the fix.
