# Sweeps and conditional changes

## The problem

Five wrong answers were left, each with a failing test in `RemaindersTest`. In all of them a machine could not read what another with the same key had
sent, and an entry could say only "this line now has this value". The client had to guess which lines to write, and whether to override them.

## What was chosen

| wrong answer | fix | where |
| --- | --- | --- |
| a book misses a held bid, or one placed since its last read | its commit sweeps all earlier bids of the account | the tally |
| a further bid turns up after its lot was withdrawn from | a withdrawal that names only a lot sweeps that lot | the tally |
| an unread change in the last 3 s revives a bid, or hits a new one | it names the revision that it saw, and lapses if the bid ended after that | the tally |
| an unread sole bid brings back a further one | the first change of a further bid also withdraws a free line 1, at a revision that beats only undated bids | the client |

The rules need two flags in an entry's kind, and no new bytes. A validator keeps 16 more bytes for each bid: its mark, and its place in two chains of lines.
A book no longer waits for a read, reads before its commit, or is planned twice.

At first only changes in the last 3 s were conditional. Making every unread change so removed that special case, and a price from an outage that ends just before the close now beats
an unseen earlier one. It also exposed a hole: an unread new bid went above its sender's dated withdrawal, and so above a bid that the withdrawal would have spared. Such a bid is now a *successor*,
with a condition of its own. Refusing it would have cost one machine's bids in an outage, and letting it lapse with the withdrawal fails when that is never sent.

A tester then found two wrong charges in the client. A change of a bid that itself lacked its date lapsed for an earlier book, and the bid was dated without it. Such a change now waits for its date too.
And a lot's withdrawal was never sent once a new bid had its line, since only last words were. It is now copied to a spare line. The same tester found that a sweep killed every later plain bid, whose revision is 0,
and that a book after a postponement changed its rows' marks, so that unread changes lapsed.

## What lost

These were weighed on paper.

| option | why not |
| --- | --- |
| a change counts if the entry below it is a bid with its mark | bids with no reference all have one mark, so it would hit the new bid after a withdrawal. It would also lapse if its own first bid were lost |
| an unread sole bid lapses under any later entry on its lot | a machine that sees it stand and adds a further bid would end it. Going by ranks avoids that, but then a delay changes what stands |
| hold an unread sole bid back until a read | slow reads would cost first bids in the rush |
| a sweep as an entry of its own | withdrawals would need twice the room |
| let validators hold the deposits of swept bids until the close | a trader would be refused funds that its own list shows as free |

The earlier [entry on dating](dating.md) turned down two of these rules as too intrusive. That guess was wrong: the tally applies both in one pass over the keys that
used them, and the client puts a sweep on each line that it ends, so that nothing else has to know of it.
