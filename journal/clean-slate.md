# One clean slate, and changes that no listing takes

## The problem

Four histories around postponements ended wrongly. A withdrawal from a cancelled listing, or from a dropped lot, was "kept as the last word" and listed
as `withdrawn`, though only its folder had it and another machine placed the bid again. After a planned change of key, a copy kept the old key's further line
while a file without a read derived the new key's, so one row stood twice. And a folder that was refused the new listing took it for empty.

## A changed key and a dropped lot

| option | verdict |
| --- | --- |
| derive further lines from the first listing's key | a machine with only the new key cannot, and it keeps every rule for old keys |
| refuse a further bid without a read if the folder has two keys | the same machine does not know that there were two |
| send a dropped lot's withdrawal on another lot, under a hashed line | the cluster would hold it, but every client would have to decode it, and it would show among that lot's results |
| **void the earlier words, as a revocation does** | every machine derives it from what the cluster holds, and a void bid needs no withdrawal |

Only the last was built. It deleted the slip `old-key`, a line's second "suspect" last word, the rule for a thief's highest revision, and the re-marking of references.
The price is that such a trader sends a file where `bid again` once served.

A wholly clean slate would have made a new wrong answer: the morning's file would bring back what was withdrawn before the key changed. So void words keep one
use. A row that they show to be taken back is left out, and the command says so. That only ever places less, and it comes after the rows have chosen their lines, so
machines that know different pasts still agree on the lines. A folder that cannot read the old words, for lack of the key or under `--allow unread`, places the row.

## A change in a cancelled listing

| option | verdict |
| --- | --- |
| a cancelled listing goes on taking withdrawals | its lanes, room and refill would never end, and a read of it would never be complete |
| make `postpone` one order | an outage needs the cancellation alone, so the gap stays |
| refuse the change | a desk could not send it later |
| **call it unconfirmed** | it is what an outage does: exit code 3, and the same command finishes it |

The list now calls such a bid unconfirmed too, also if its withdrawal is merely slow in the new listing. A desk looked for a new listing only while a page
was open, and now asks every 2 s while it holds such a change. Any request from the folder takes the change along.

## Wrong guesses

- `Renewal` was expected to go with the rules for old keys. It serves requests that went without a read, whatever the key.
- Telling TypeScript's users to derive a further line from the first listing was no fix, since the obvious call gave another line and no error. A sealer knows only
  one listing, so the call moved to `Client`, which reads the earlier ones.

**Tests.** `keys.txt` and `postponements.txt` of `HistoriesTest`, `again.test.ts`, and `TradersLifeTest`, which now sends files without a read after a change of key too.
