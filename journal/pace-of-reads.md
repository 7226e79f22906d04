# The pace of reads

## The problem

A read that waited made more load, and much of it fell in the two seconds around the close. These are all the clients' requests and dials on the real day with 3 validators restarted and 7 killed at -2 s, on 21 machines, before the changes below.

| each second | -2 to -1 s | -1 to 0 | 0 to 1 | 1 to 3 |
| --- | --- | --- | --- | --- |
| new watches | 11,841 | 5,560 | 235 | 22 |
| cold commands' questions | 2,348 | 3,564 | 6,282 | 3,223 |
| their further dials | 937 | 2,644 | 9,992 | 3,289 |
| pages' pings, to see whether their validator was there | 0 | 50 | 19,959 | 314 |
| first polls for awards | 0 | 0 | 37,252 | 370 |
| further polls, after a late notice | 0 | 0 | 5,581 | 11,649 |

Rolls took a third of a core at each survivor in the last 3 s. Over a third of that was the walk along askers' chains, and the signers' signatures were under a thirtieth.

## What changed

| change | gain | price |
| --- | --- | --- |
| `ReadPace` spaces every further request of `RollReader`, `Inquiry`, `EntrySearch` and `Watch`. After one to four tries a gap doubles, up to 2.4 s | one rule in place of `Backoff` and nine constants | a search asks its spares 250 ms later, and a busy validator costs a read 200 ms |
| No watch begins anew around a close. A program's waits until 4 to 16 s after it | the table's first row goes | its folder can be so much older, which `fundsAsOfNs` shows |
| A page makes one long poll for the result, and goes on with whoever brings it | the fourth row goes, for 10,000 polls | a page that has lost its validator shows no change until the result |
| New watches have roll calls of their own | no command waits behind them, and their first extract has an auction that has just been settled | up to 7 more calls a second while watches begin |
| A reader dials at 400 ms during an opening, where it was 150 | see below | a cold `gavel awards` loses 250 ms for each silent validator |
| Polls for awards come from 0.4 to 2 s after the close, where they ended at 1 s | by count, 25,000 a second where there were 62,000 | awards can follow a result of 1.5 s by 0.5 s |
| A poll whose notice was only late is not renewed beside its successor | by count, 17,000 fewer renewals in a late opening | |
| A key's cells in `Chains` lie side by side, and a lane's height is a row's number | see below | 48 more bytes for a key, and a map entry for a batch |
| A roll's rounds after a timeout are 0.5, 1 and 2 s apart | 3 rounds in a stalled call, where there were 6 | |

## Measurements

`Chains` alone, with 40,000 keys, 1.5 million entries and 21 lanes, by thread time on a busy machine, in turn:

| µs | before | after |
| --- | --- | --- |
| an asker | 22.0; 25.4; 22.8 | 9.7; 9.9; 5.4 |
| chaining an entry | 2.75; 2.60; 2.81 | 1.53; 1.84; 1.40 |

Seven validators on one machine with 2,000 traders, of which two were killed at -2 s and one ran 15% of the last 1.4 s. One run each, with the clients' policy for bids unchanged:

| | before | 38830cea |
| --- | --- | --- |
| new watches, -2 to 0 s | 647 | 0 |
| cold readers' dials: -1 to 0 s; 0 to 1 s | 179; 474 | 143; 276 |
| the same on the calm day, 0 to 1 s | 208 | 149 |
| programs' and desks' pings on the calm day, 0 to 1 s | 790 | 282 |
| polls for awards, 0 to 1 s | 1,902 | 2,951, with the pages' 500 |
| timely bids missed | 1,802 | 1,389 |
| the last awards after the result, ms | 172 | 297 |

A third run missed 5,202, while other work filled its load host's cores from the start.

The day with restarts on 21 machines, one run each, on different machines. The later build also has a new policy for bids and changes to the validators, so none of this is these changes' gain alone:

| | before | 4145b8f6 |
| --- | --- | --- |
| the result, s | 6.2 | 4.3 |
| awards after it: half; 90%; all, ms | 171; 294; 9,662 | 172; 295; 2,061 |
| cold commands: missed; 99%, ms | 11; 1,317 | 11; 1,448 |
| real processes: missed; 99%, ms | 2; 5,345 | 0; 1,752 |

**The last awards missed their target of about a second,** and the day with 7 silent was not played. `RehearsalTest.alsoWithColdCommands` passed three times on 32 cores, and still fails on three.

## Wrong guesses and failures

- **That a call of the desks tips the collapse on one machine.** Between the kill and the close their only reads were new watches, as the programs' were. Without them the day still collapsed, and its misses are near the 1,463 to 1,943 of earlier runs.
  Bids' copies are nearly all of the rest. A desk matters there, if at all, as a second client with connections of its own to lose.
- **That a roll call's cost is its messages and signatures,** so that calls should be rarer. It is the askers, and rarer calls would only delay commands.
- **Holding pages back until the result first made more load.** Most came back after the settlement, and a first extract did not have the settled auction. So each searched at all validators: 470 requests and as many dials, for about 140 pages. That is why watches have calls of their own.
- A page's poll first went to the validator that it had lost, which cost a dial each.

## Not built

| option | why not |
| --- | --- |
| Deleting `EntrySearch` | Rolls cannot serve [a cancelled auction, one that has left memory, a folder far behind, or an outage](roll-calls.md#what-remains-of-the-old-way). |
| A poll that is held for 8 s or more | A liar that gives notice and sits would hold a third of the traders so long. |
| Dialling all that remain at once, when five connections are silent | A slow cluster looks the same to every client, which is how the handshakes came. |
| A bid with no read before it | [It would have no date.](no-instruction-without-the-time.md) |
| Dropping a direct request's second read, for the time alone | It is what lets a withdrawal pass a slow search. Both reads now share their dials. |

## What stands in the way

- A client cannot tell five silent validators from a slow cluster. With 7 silent, one in a thousand has only such connections, and by count asks a sixth 2.8 to 4.4 s after the close. One in eight of those needs a seventh, 1.6 s later.
- A page shows its awards after the settlement, and not with the result. On the day above that was 2.5 s later.
- After the settlement, desks ask for their rows. An excluded entry takes 7 witnesses, which made over 12,000 dials in 7 s.
- A cold command needs one roll before its bid, and so all 14 survivors.
