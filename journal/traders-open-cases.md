# The traders' cases that stay open

Each was tried or argued. The three attempts are commits with their reverts.

## A row that stands already

**Tried:** seal it anew. A raise that is on its way then loses to the resent file, as wanted. But so does a withdrawal that is on its way, and the withdrawn bid is charged. `UnorderedTest` has both.

No fix exists. A file that is sent again to insist on 30, and one that a script sends again after a timeout, give the folder the same bytes and the same read. One must override what is on its way, and the other must not.
Only the trader can tell them apart, by `bid replace`, `bid set` or `bid put`. The answer says that the row "had been given before".

## `bid again` and a word without a receipt

**Tried:** stop at every word of the folder's own that has no receipt, even if the shard had no cut. After `replace 30` was held up, another machine copied the old 50. The folder with the 30 then stopped, and 50 stood, where it had put 30 in its place.
With no cut the word was not refused, and it is the last that the trader gave, so copying it is never the wrong price.

For the other machine [no fix exists](placing-again.md): it sees exactly what it would have seen without the change.

## Two lines with one reference, and a correction on a free line

**Tried:** a lot's first bid sweeps the lot. The late bid with its reference then ends, and so does a colleague's further bid with another. That is the fault of [restating a curve](tied-changes.md) again.

A fix for the one reference does exist, and was not built: the tally could let a later bid end an earlier one with its mark, as 5.0.0 did. It needs every entry's mark in the validators' tables, and a grouping of all named bids at the close.
It would also end bids of programs that give several lines one label, which the manual has allowed since 6.0.0.

A correction on a free line, with no reference, is the same request as a further bid on that line. So nothing can stop the one and take the other.

## An undated bid in an auction from 5.0.0

No fix exists. Such an auction's rules were signed with its listing, and must give the same result on replay and in 5.0.0's audit. By them no sweep ends an undated bid, and only an entry that names its line does.
That line is the start of its slot, which no other machine can know until the bid arrives. Postponing the auction lists it under today's rules.

## Two machines that overspend

Two bids that each fit are acknowledged in different lanes, neither of which has seen the other. To refuse one, an account's entries would need one order before their receipts, which is a round of consensus for each bid, or one lane whose owner's failure stops the account.
Under a credit limit not even that would do, since validators cannot read the amounts before the close.

## A false link to a write-only bid

The link is under that bid's key, which by design not even the account can derive. So no reader can tell a false one from a true one before the opening.

## A second reader

An independent model tester agreed with the arguments for `bid again`, a correction on a free line, the undated bid and the false link. Two others claim too much.

- A row that stands already is a choice between two promises, and not a case with no fix. Sealing it anew gives the later instruction the last word, and costs a harmless repeat.
- Overspending has no fix under a credit limit. With deposits, two quorums share an honest validator, which could refuse to store the second bid. That would cost progress for both bids and their batches.
