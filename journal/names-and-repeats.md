# A command's words name one listing

**The problem.** A repeated `postpone` must not cancel the auction that its first attempt listed. 3.0.0 guessed which listing was meant from reasons, lots and notes
beside the file of lots. [Several fixes](bugs/postpone-repeat.md) later one case stayed open: from a folder without the notes, a repeat was the very command
that postpones a second time.

**The fix.** Without `--id`, the command means the name's only listing, and is refused once there are two. No history or folder changes what it means.
That deleted `ListingNotes` and every guess. A second postponement now needs one more argument, which the refusal prints.

A refusal used to end every waiting cancellation of that name. It now ends only that of the listing which the words mean, so a slip cannot stop a colleague's `cancel`.

## Across a handover

A successor knew its predecessor's names, and every command that used one had to ask for an id. The ledger now refuses to list such a name, so there is nothing to ask.
The exchange loses the reuse of a name such as `daily` after a handover.

Releases up to 2.0.0 passed on no names. After one such handover they are still in the new log's first blocks. After two, the first cluster's are nowhere in the third.

| option | verdict |
| --- | --- |
| Leave them unknown | A command from two clusters ago can act on a namesake |
| Need an id for every auction in such a cluster | It burdens every trader for ever |
| Fetch them from the retired cluster | It may be gone |
| List nothing until the exchange has given them | Chosen. The exchange has its own records, and it is one command, once |

A third or later cluster cannot tell from its snapshot which release made each earlier handover. So it asks whenever a release before 4.0.0 made the last one, or the cluster before it had not been told.
A second cluster needs nobody: `list` reads the names from the log and gives the order itself. Validators no longer read their logs for names, so `LoggedNames` went too.

## Orders with only a date

They were accepted for 2.0.0's commands, and one from a fast clock [could outlive its repeat](bugs/cancellation-goes-by-its-clock.md). They now enter no new block, and a stored one is dropped at the start.
The comparison of dates stays in the ledger, for 3.0.0's logs. `Exchange.drop` existed only to date a drop below such orders, and is gone.

The old forms of orders could not move to the `legacy` package. They implement sealed interfaces, and without Java modules those allow only members in their own package.

## What no design ends

Two [limits of a cancellation](bugs/cancellation-limits.md) were weighed again. Both come from one fact: 14 validators that have not heard of a cancellation cannot tell it from none.
Only a word from the exchange after each close would let them, and then the exchange could withhold any result. They are limits of the promises, and keep their tests.

## What the testers' scripts needed

Those about repeated orders, a second successor and a wrong clock pass unchanged. Two that sign their own orders pass once they add a height and use the new listing's tag. One of them
postpones twice, and gives `--id` the second time. A run on processes made two handovers with 2.0.0 and left two auctions and a held cancellation with 3.0.0. After the upgrade the cancellation was logged,
`list` asked for the recall, and then refused both earlier clusters' names.
