# Liars who take turns can hold a starved shard's result past the 30 s (open)

**Found by** a model's review of the opening, and measured in virtual time by the models that tried to mend it.

**How it shows.** Six liars of 21 open none of their chunks. They share with whoever takes over, and then withhold their confirmations, one in each round.
Nothing that they send shows them to be liars. The figures are seconds of virtual time from the cut to the amounts, the mean of five seeds on `StallingTest`'s day.

| a job takes up to | 5 ms | 300 ms | 1 s |
| --- | --- | --- | --- |
| no liars | 0.3 | 2.2 | 7.4 |
| they send only heartbeats | 0.7 | 5.5 | 21.0 |
| they share, and withhold in turn | 2.7 | 16.8 | 60.5 |

**Cause.** Each liar can cost a chunk a turn, and then a round. Both last as long as several of the honest machines' jobs.

**Attempts.** Three rules were built, and run with jobs of up to 1 s. None came near the 30 s, so none was kept.

| rule | only heartbeats | they withhold |
| --- | --- | --- |
| each turn starts twice as many openers as the one before | 20.8 | 66.3 |
| a validator with idle workers waits two jobs for each turn, and not five | 18.1 | 57.3 |
| a round waits longer only once some member has been replaced twice | 20.6 | 60.3 |
| all three | 17.4 | 55.6 |

**Why shorter waits cannot do it.** A member's confirmation is a proof about one combination, which depends on its 14 members. So a member that is replaced needs a new combination and 14 new proofs, and six liars get seven rounds one after another.
A liar that withholds looks like an honest member that is slow, so a round must wait for as long as that one's job. It would take a proof from each member about its own shares alone, which changes the evidence that exports and audits hold.

**What else liars can add.** A record of an earlier stamp can have the day [filed again](../tally.md), and a combination without testimony has its receiver check that chunk in full. Neither has been timed on a whole day.
Liars who take turns have run [on real processes](restart-at-the-close.md) only in small days.

**Tests.** In `StallingTest`, `theyLeaveTheResultInTimeWhileAJobTakesUpTo300Ms` and `withoutThemItIsInTimeWhileAJobTakesUpToASecond`. `theyLeaveTheResultInTimeWhileAJobTakesUpToASecond` is expected to fail.
