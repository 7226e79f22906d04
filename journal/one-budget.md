# One budget for a waiting client

## The problem

On a real day with seven validators killed 2 s before the close, clients sent this each second, in all.

| | 3 to 2 s before the close | the last second | the first after it |
| --- | --- | --- | --- |
| first requests | 33,000 | 34,000 | 10,000 |
| copies that may be refused | 0 | 22,000 | 0 |
| copies on the stream, for a late notice or after a ping | 0 | 15,000 | 17,000 |
| pings in search of life, or of a silent connection | 0 | 16,000 | 42,000 |
| dials by bids | 0 | 2,400 | 4,100 |

Each had a rule of its own, and none knew of the others.

## The rules

`Budget` is tight from any sign of a slow cluster until a quick receipt. It then holds a second, and grows by a second each second.

| use | price | when nothing is left |
| --- | --- | --- |
| a copy to a validator that has not said that it is too slow for this bid | none | it goes, since the sign may be a lie |
| a copy to one that has refused a copy | 1 s | it waits |
| a bid that nobody holds | 250 ms | it goes, at the pace of `Outage` |
| a ping | 250 ms | one copy goes in its place |
| a read's further request | 500 ms | it waits, for a second at most |
| a standby | | none goes while the budget is tight |
| a dial near a close, beyond five connections | 4 to 16 s, paid afterwards | it waits |

- **A validator's word keeps copies only from itself.** Its first notice, its refusal and its last receipt each say how slow it is. It gets no copy until the bid has waited a quarter longer, or 2 s have passed. [A refusal in an outage](bugs/held-back-for-too-long.md) keeps none away.
- **A connection that has just broken counts among the five.** It also lets a notice take a third of the time that is left, up to 290 ms, since a crash that resets leaves no silent validators. In the last 8 s it stops standbys too, as [the rival design](one-timer.md) found best.
- **A first request is not refused while the budget is tight,** and a first retry goes as a datagram.
- **Nothing hurries after the close.** A held bid waits for the cut, and a connected client dials nobody for 3 s.

`Budget.count` gives what it has let go by use, and a load host logs the sums.

## What it gains

[The crowd](crowd.md) has the days in simulated time. These are its first runs, with seven killed and 1,113 timely bids. The policy before is 7.0.0's, without the budget.

| validators are apart, each way | before: missed; requests before the close; after it | with the budget |
| --- | --- | --- |
| 120 ms | 37; 2,335; 245 | 21; 1,819; 54 |
| 240 ms * | 162; 2,805; 622 | 93; 2,208; 155 |
| 8 ms, and one survivor's packets cost 12 times more | 60; 1,749; 207 | 53; 1,627; 174 |
| 60 ms, with six sitters and none killed | 70; 1,957; 410 | 45; 1,968; 242 |

\* With an earlier form of the rule for second copies.

On 21 machines the day with restarts had missed 6,569 bids. With the budget, and the round's other changes up to then, it did not collapse: 2 were missed, apart from 4,161 at one load host whose cores were full all day. The day with liars missed none.

On one machine, with two of seven killed and a survivor that runs 15% of the time, it missed 2,768 and 1,719 of about 3,700 bids. Its survivors received 8,200 and 8,400 entries. Other work shared those cores, and the median wait was up to 850 ms before any fault.
6.0.0 had missed 1,943 and 1,463 on idler cores, with 10,900 entries, and was not run beside it. **So the budget alone does not save a day with one starved survivor.**

## What failed

| tried | result |
| --- | --- |
| a copy is taken if the validator's receipts take less than the bid's whole age, not half | Sitters in a slow cluster cost 37 bids, not 45. But a validator's figure lags while the cluster slows, so lanes took 1.7 requests for each bid |
| a refusal tells the validator's exact wait, and the next copy follows when that has passed | The wait has grown by then, so the copies went on being refused. A second copy now costs a second |
| a second copy in place of pings, after two late notices | It was blamed for 118 handshakes on a crowded day with seven silent, against 41 in 6.0.0. Without it there were 114, so that guess was wrong, and the cause is not known. Another seed had 1 |
| dialling at a close when all connections sit on copies | Alone it saved nothing: the liars had named every honest validator, so each dial went to a fellow liar. With their names ignored, bids that were kept out went from 4 and 2 to none |

A plain bucket of tokens was not built. To pass four liars it must hold four copies, and most clients have no more than that to spend in the last two seconds.

Keeping copies from named laggards is how the rival design spared a starved survivor: it missed 0, 10 and 0 bids where the budget missed 54, 98 and 124. That was not taken over, since a liar's names could then keep copies from honest validators, and there was no time to test a safe form.

## What stands in the way

- **A late bid must still ask each of its connections once,** by 400 ms before the close, since a sitter looks like a slow cluster. That is 500 to 900 copies beside 1,113 bids, and they reach a starved survivor too. Packets therefore rise by 18% when the delay doubles, against 51% in 6.0.0.
- **Sitters in a slow cluster keep out bids of the last second.** So do liars that refuse copies, if they have all of a client's connections.
- Further notices are as they were, and fall only with the copies. `Outage` and `Redials` still have gaps of their own, above the budget.
- The budget adds about 250 lines. It replaced the dials' own ration and the memory of refusals, and no class.
