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

- **A validator's word keeps copies only from itself.** Its first notice, its refusal and its last receipt each say how slow it is. It gets no copy until the bid has waited a quarter longer, or 2 s have passed.
- **A connection that has just broken counts among the five.** It also lets a notice take a third of the time that is left, up to 290 ms, since a crash that resets leaves no silent validators.
- **A first request is not refused while the budget is tight,** and a first retry goes as a datagram.
- **Nothing hurries after the close.** A held bid waits for the cut, and a connected client dials nobody for 3 s.

`Budget.count` gives what it has let go by use, and a load host logs the sums.
