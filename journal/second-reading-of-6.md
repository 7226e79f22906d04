# A second reading of the tests and arguments of 6.0.0

The reader was a model that wrote none of the change. It worked mostly by reading, from the difference to f29b217f.

## The tests

It asked of each changed or deleted test whether the new ending follows from the manual, whether a wrong outcome passes, and whether a fault or a behaviour that remains had lost its test.

It read the differences in the written histories, the oracle's tests and transcripts, the tests of `core`, `protocol`, `node`, `sim`, `rehearsal` and `cli`, most of `client`'s, `web/test` and `python/tests`.
Of the deleted `DatingTest` it read only the cases' names. It did not read the oracle's model, or most of the new `PlacingTest`, `ChangingTest`, `EarlierBidsTest` and `TimingTest`.

No changed ending pays what was not last meant without a refusal or a warning. The fault tests whose times changed, `HeldBarsTest` and `LostQuorumTest`, follow the [new limit](late-orders.md) and test both sides of it.

| find | what was done |
| --- | --- |
| The only test of restarts one at a time during bidding went with the rolling upgrade, though the manual still promises them. | restored in `UpgradeTest` |
| In seven of the oracle's histories of outages, a further bid that set the scene was now refused, so the rest tested little. | those bids have lines, as do four that the outage stops |
| Three histories of a withdrawal that meets late entries named a slot, and now ended at its refusal. | `UnconfirmedTest` has them by line |
| `BookTest`'s two random tests ran only under the edition V5. | they run under V6 too |
| No unit test restored a snapshot with both adoptions, or showed that an heir on V5 refuses a state of V6. | in `AdoptionTest` |

Two histories on slow lines used to pass at once, and now stop with 2 and pass when repeated. The manual says so. They are in `OrderOfInstructionsTest`.

## The arguments

| argument | what was checked | outcome |
| --- | --- | --- |
| [late orders](late-orders.md), safety | An order has a block to itself, and its old wrapper gets no vote. The limit and the ledger use one test of which auctions it reaches. Only a lock, which takes a quorum's first votes, passes the limit. Nothing about it is stored, so a restart changes nothing. | holds |
| late orders, progress | An overdue order blames no leader, and keeps out only orders on its topic. A cancellation has another topic. A cut of any shard ends the wait, and a locked block goes on. | holds |
| two keys, no reuse | The salt, r, a set's tag and a commit all take the same seed. The salt covers the amount, and a link's mask covers its bid's key and the position. | holds |
| two keys, the older alone reads nothing | Links join only bids with one seed, in Java and TypeScript. Lines and marks hash no amount. | holds, unless the revoked key was the last one added to the folder. `cryptography.md` now says so, and `wire-format.md` had lacked the seed |
| two keys, the rest of the client | What a folder does with an amount that it can no longer read. | [a withdrawn bid came back](bugs/older-key-brings-back-a-withdrawn-bid.md). Fixed |
| V6 takes no undated or conditional entry | A validator stores another's uncertified batch in one place, which checks the forms under the listing's own rules. It votes only for what it has stored. The audit checks the cut. | holds |
| old logs replay unchanged | An auction's rules follow from the height of its listing. A snapshot gains a field only once V6 is adopted. The refusal that was removed came last, and was never logged. | holds, and `ReleasesTest` passes |

## What is left

Neither of these was run.

Only `bid again` waits for a quorum's word of a cancellation. So seven liars can still pass off a settled auction as a cancelled listing of a later one with its name.
The checks on new bids then stop a file whose row had been replaced or withdrawn there, and the liars may notice that nothing comes.

A suspension or revocation that is overdue for one close also waits for that close's first cut before it acts on later auctions, and so does its repeat.
With a log that has its quorum and no shard that can cut, it can miss a later close in that way.

## The changes after 76663a0c

Another model, which also wrote none of it, read the difference from 76663a0c to 753a4d8d. It built and ran nothing, so each find below comes from the code alone.

It read the changes to the written histories, the oracle's tests and model, `client.trader`, the desk, TypeScript and Python. From f29b217f it also read the tests of upgrades and adoption,
the simulator's upgrade, scenes and planted bugs, and the transcripts of `RemovedFeaturesTest`, `FormerBugsTest` and `WrongBidTest`. It did not read `ApiTest` or `LayersTest`.

The changed endings follow from the manual, and no fault test had its seed or limits eased. The simulator's upgrade now stops all processes at once, as the manual does.
`PrefixTest` puts back tables that a compaction may have deleted, and keeps its assertions. The cause of its one failure was inferred, and not reproduced.
The new checks for a moved bid compare amounts, but they stop a whole command, which [the promises](../docs/promises.md) allow. Nothing else that is sent was found to depend on a price.

| find | how it shows |
| --- | --- |
| The desk's page takes a waiting row that has only its lot for every bid on that lot. | A file gives `base` 70 MW, and the step with an empty reference 200 MW. While it waits, *Change* beside `base` offers 200 MW, and the replacement overrides the file. `fits` in `ahead.ts` ignores the row's `unreferenced`. |
| A saved row that keeps its reference by its slot escapes the check that the reference stands on no other line. | A book moves `b` from line 2 to line 1. A machine that lacks the text edits the saved row of line 2, and gives it to `bid send`. Both stand, with exit code 0, and on a divisible lot with no note. `Placing.withItsReference` returns at an empty text. |
| Python refuses `allow=["unread"]`. | A book needs that while the folder cannot read its exposure in another auction, and Python's own error then asks for it. |
| The three histories by line that the first reading put in `UnconfirmedTest` were overwritten by 83ac9a13. | Only their refused forms by slot were left. |
| The oracle's model accepts exit code 1 from any list once a bid has been refused. | `Hearing.hasRefusedBid` never lets a refused bid be past, so a false 1 after that goes unseen. |
| The model lacks the manual's exception for a near deposit that another row shares. | A search with `crowded` can raise a false alarm. |
