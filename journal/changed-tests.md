# The tests that changed with lines

Making bids into lines removed or renamed 199 tests, and changed many more. A fault test may give way only to one as strict, so a model that wrote
none of the change compared every test with 3.0.0's. It asked whether a deliberate break explains the difference, and whether the history is still run.

## Weaker, or lost

| test | what had happened | now |
| --- | --- | --- |
| `aStampThatEqualsAnAimByChanceIsNotJudgedAsOne` | removed, because its seed gives another day | `AckWatchTest` makes the messages by hand. It fails without the fix |
| `lotsOpenWhenTheQuorumReturns` | moved to a day with five times the changes, and with reads | both days run. The second adds 30 s |
| `OldCancellationTest`, and the bid in flight in `MidAuctionUpgradeTest` | no longer looked at the exit code, so a failed list could pass | they do, and the bid must be `won` or `excluded` |
| a damaged or missing file in a trader's store | removed with that store, which is still read | `OldFoldersTest`, on 3.0.0's folder |
| the planted bug "a certificate of version 1 taken on trust" | removed, since no simulated day has such batches. The check still guards auctions left open | a direct test for `OldAuctionTest` was written, which fails without the check |
| seven of the trader's histories | had no transcript | all were written as transcripts. Five passed, and two are below |

In those two, a change arrives but its answer is lost, and its repeat meets the close. A withdrawal that counted then exited with 1, where 3.0.0
gave 0. A replacement was called `refused`, with no word that the same amount stood. The other five are a resend from a machine whose clock has passed the close,
a withdrawal from a lot with a second bid, funds that another machine has spent again, a backup without the new key, and a new folder without the old one.

Two gaps remain. No fixture has an auction that 3.0.0 left open under a predecessor's name, so nothing tests that `cancel` and `postpone` still refuse that name.
And no upgrade test bids in the auction that was left open, because every fixture is from before lines. The first fixture of 4.0.0 needs those steps back.

## Explained by a break

| tests | the break | the history |
| --- | --- | --- |
| nine of `RefusalsTest` | counted and undated changes are refused outright. An overridden entry gets a receipt, and no longer `overtaken` | kept, with a book that lags and in the last seconds. They now also check the final status |
| the upgrade tests' bids in the open auction | it takes no more entries | they expect the refusal, and bid in a new auction. Old rows must now be equal in status too |
| `OldCancellationTest` expects a count, and not a row | only the folder that sealed an old entry lists it | kept |
| the board's todo test, that no stage rests on one validator | a validator serves the page, so it can show anything | `BoardRoutesTest` holds `gavel board` to it. A validator's board must say whose word it gives, which is a weaker promise |
| `BidsAcrossHandoverTest`, `PostponeTest`, `OvertakenOrdersTest` | inherited names and orders with only a date are refused, and `postpone` keeps no notes | each ends in the refusal |
| `DepositsTest` on equal revisions, `ChangesTest`, `RulesTest` | the lowest slot stands, and an empty line can be withdrawn | in `BookTest`, `ChangesTest` and `ChainRulesTest` |
| the expired question in `OwnEntriesTest` | a question has no date, so that a wrong clock can read | the wrong validator, auction and key are still refused |
| the desk's previews, and the titles and notes in files | only a changed row is left out, and unread columns need a mark | kept, with the new endings |
| the other tests of the trader | listed in [the histories' entry](histories.md) | matched by name with the transcripts and `RunningProgramTest`. Doubtful ones were read in full |

Fourteen planted bugs have other seeds. That loosens nothing, because a seed is only tried first: the search, its limit, the symptom and the clean run of the same day are unchanged.
The other tests of the core differ only in names, and in how entries and orders are made.

## Cancelled listings that stay in the store

`PostponedArchiveTest` expected a cancelled listing with no successor to be archived, which was [the bug](bugs/archived-before-relisting.md). It now expects both to stay.
`ArchivedCancellationTest` settles a namesake before it archives the cancelled listing, and then checks what it did before.

## Editions of the rules

`OldReferenceTest` now runs on a whole ledger, through a snapshot and a handover. `LedgerModelTest`'s model let a payout take a later credit, as the ledger did, and no longer does.
`RollingUpgradeTest` goes from protocol 5 to this build, and no longer from this build to an imagined one. Tests that pin an earlier release's digests give their rosters that release's edition.

## Places that are kept through an outage

The two marked cases of `LastMomentsTest` for an outage and a restart now send their first bid with `keep`, as the client does. They check the same order, and also the answer.
`IdleTablesTest` keeps hold of its table, and also reads it back. `SlowLineTest` waits for its listing through `Futures.await`, as commands do.

## A mark for every bid

[The design](stored-instructions.md) has the arguments.

| test | was | is |
| --- | --- | --- |
| `FormerLimitsTest`, the late further bid | expected a withdrawal of line 1 to end it | expects it to stand, late or not, and a withdrawal of the lot to end it |
| `TwoMachinesTest`, placing again beside another machine's bid | expected the held bid to be left out | the same with no reference, and under the old rules. Otherwise its reference has ended it, so it has no row |
| `DatingTest`, a withdrawal of a bid that had ended | overridden | done under the new rules. The other bid still stands |
| `PlannerTest`, every mistake | three mistakes | the same three in another order |
| `unread.txt`, a further bid without a read | said that it is not sent | says that it is unconfirmed. Nothing is charged, as before |
| the oracle's model | | knows the new slip for numbered curves, and the old one for a doubled amount. A numbered row does not keep a reference that another row has. The answer of a command that overlaps the next does not fix its line, and may confirm what the next brought about |
| the same, for numbered rows | | one may double an amount with `--further`, from a sealer, or unseen on a line above 1. A withdrawal of a bid with no reference may stop what is on its way to its line. A repeat may place again a bid whose change it cannot see. A lot also names a book's only bid there. A step of a book in doubt may be refused |
| `postponements.txt`, a withdrawn bid that is placed again | exit code 2 | 1, since the command copies the withdrawal into the new listing |
| the oracle's comparison of two runs | | ends where a command picks one of a file's rows with no reference, since a keyed hash has shuffled their lines |

## Marks

- `SealerDoor` dates a bid with no line, as the TypeScript sealer now does. That is why two cases of `FormerLimitsTest` pass. `WrongBidTest`'s plain bid asks to stay `undated`.
- `PaperAuction` calls `LotHistory` in place of its own copy of the rules. The simulator's changes now carry marks and move between lines, so its seeds mean other days.
- In `lines.test.ts`, a set with no commit shows its new line, and the test of a plain bid's changes seals that bid without a clock.
- A rehearsal's rows have marks, and half of its final withdrawals go by mark. Its checker is unchanged.

## Withdrawn lots in a postponement

One case each of `WithdrawLotsTest` and `StaleAnswersTest` relied on `postpone` [listing a withdrawn lot again](bugs/postpone-relists-withdrawn-lots.md) unasked. They now give `--relist`, and check what they did before.
`PastDaysTest` asked that a book of one row leave memory. Books now leave by the thousand rows, so its later books have 601 rows each. It still watches the first book's row, and now also sends that row again.
`SheetTest.aReferenceTakesWhateverTheSpreadsheetMadeOfIt` pinned three dates that were read otherwise than they were shown. Such a date is now refused, in `ShownReferenceTest`.

## Tests that knew no edition

`HandoverTest`'s handover in the form of 1.2.0 now starts from a roster with no edition, since that form has no place for one. `RefillingTest`, `ApiTest` and three stand-in validators in the TypeScript tests allow for the query `edition`. Their assertions are unchanged.

## A second reading of those for marks, archives and late bars

| test | verdict |
| --- | --- |
| `SealerDoor` and two cases of `FormerLimitsTest` | weaker. They passed under their old names with no plain bid in them. Both are back with one, and are marked. The dated cases stay under new names |
| `LateBarTest` | it asks less than its finder's version, which stays beside it, marked. It also passed [by the luck of its seed](bugs/late-bar-discards-shares.md). The cause is fixed, and it runs eight seeds |
| `PaperAuction` | as strict about the trader, but no longer a second opinion on the rules. `NaiveLots` and TypeScript are |
| `NaiveLots` | as strict, and a later entry with a bid's mark now counts against it too |
| the simulator's and the rehearsal's workloads | harder. Withdrawals by line remain in both, and entries with no mark in the simulator. Neither plays the older rules any more, which rest on unit tests, vectors and fixtures |
| `lines.test.ts` | as strict. Members that counted without a commit would give 70 twice, a new case checks that the new line is unconfirmed, and the plain bid is still plain |
| `PostponedArchiveTest` | it has lost its proof that the command moves anything, which `ArchivedCancellationTest` gives. That one is stricter, since it now looks for the cancelled listing's id |
| `close.test.ts` | the same assertion, after a wait for the answer |

`Tdh2Test` has lost the half of a case that checked keys with prepared sums, which [are gone](bugs/weights-read-from-the-cache.md).

## A second reading of the rest

A model that wrote none of these changes read every other test that has changed since the editions came. No fault test has a new limit, timing or seed.

| test | verdict |
| --- | --- |
| `RemaindersTest.soDoesThatOfAConfirmedBid` | weaker. The bug was a change by slot. The two cases that were taken out named only the lot, and were right: without them the later 50 lost to an earlier 390. The new test pinned that loss. The product is mended, and both cases are back |
| `WrongBidTest.aWithdrawalIsStillConfirmedOnceAnotherBidHasItsLine` | weaker. It lost its last two steps when the product stopped passing them, and so no longer tested its name. The whole history is back, marked |
| the oracle's model, on a numbered row above line 1 or over a bid, and on a withdrawal that clears its line | weaker. It allows megawatts to stand twice, and a withdrawal to end a bid that it did not name. Both are now known issues, marked in `FormerLimitsTest` |
| the rest of the model, and the comparison of two runs | a little looser, for the reasons given above. No mark came off by that: with the old `Change`, `Given` and `Twin`, and without the new allowances for unseen bids, three sets of 60 histories still pass, among them the one that lost its mark. `BlindToAmountsTest` still checks which row takes line 1 |
| `FormerLimitsTest`, the late further bid | its mark went by a change of the test, and rightly. The old one asked that a withdrawal of one line end another |
| `PastDaysTest` | its mark went with a larger workload, and the old one would still fail. Rows add up over books, so fewer than 1,000 swept ones stay, and the bug was growth without bound |
| `LastMomentsTest` | as strict for the Java client, whose `keep` is held by `OutageTest` and `ClientPolicyTest`. A client that does not ask still gets no place |
| `StandbyTest`, `UnhonouredReceiptsTest`, `InsidersTest` | the same histories, mended in the product. What remains of each has a marked case |
| `SheetTest` | as strict, for a break that the changelog gives |
| `DatingTest`, `TwoMachinesTest`, `unread.txt`, `PlannerTest`, `MisreadIntentTest` | other words or verdicts, all true. What stands is unchanged, and the old rules keep the old verdicts |
| `LaterCreditTest` | it pins the wrong payout under the old rules only, where replay needs it |
| `OldReferenceTest`, `LedgerModelTest`, `ArchivesTest`, `IdleTablesTest`, `SlowLineTest`, `RollingUpgradeTest`, `MissedBarTest` | stricter |
| `WithdrawLotsTest`, `StaleAnswersTest`, `HandoverTest`, `Tdh2Test`, the stand-ins that allow for `edition` | as strict |
| `MarksTest` | stricter. Its random pool has grown, and its bounds have not |
| `SlowLineTest`, on shared copies | as strict. A second download would ask some validator twice, and the case before it still bounds one read's copies |
| `postponements.txt` | as strict. Exit code 2 would say that nothing was sent, and the charge is unchanged |
| the vectors | those of the wire are unchanged. One of the market has another auction id, since its roster has an edition |
| the oracle's new features | the old seeds give the same histories. Those with a plain bid are judged only on what the trader hears |

The others only lost a mark, gained cases or followed a signature.

Of the manual's narrower sentences, three had no known issue behind them: the withdrawal that clears its line, and two rows that had gone to "What no design can do",
on [backdating](bugs/backdated-suspension.md) and [a credit limit](bugs/credit-limit-takes-later-deposit.md). Each has one now.

## Shared listings

`SlowLineTest.readsOfOneListingThatOverlapShareItsCopies` bounded the copies by 2q - n, and failed once under load. One read asks more if a validator is slow to begin.
It now requires that no validator is asked twice, which depends on no timing.

## A third reading

A model that wrote none of them read the changes from 3b12999e to f63e647a, and the first two below, which came before.

| test | verdict |
| --- | --- |
| the simulator's days with an upgrade (64e8a818) | stricter. No check went, two invariants came, and the model takes the rules from the log's commands. Seeds from 80,000 in each 100,000 now mean other days. `Books` expects a payout to take a later credit only under the old rules, which replay needs |
| `UnreadExposureTest` | when it lost its mark, it accepted a book that overspent, with only a warning and exit code 1. It is now stricter: nothing is sent unless that is allowed |
| `BarAfterReadmissionTest` | rightly changed, since honest validators' clocks do not jump. Its old form was run on 6db52f1e and still failed, because an attempt's age went by the exchange's wall clock |
| `StoreTest`, the damaged store | weaker in one respect. The test itself asks for the room, so nothing shows that `Node` does |
| `SmallHeapTest`, the postponement | as strict, with the cancellation that `postpone` now gives. The plain one keeps its case |
| `BookTest`, a bid over an uncommitted row | stricter. It had pinned a wrong kind |
| `false-link.test.ts`, `MissedBarAfterHandoverTest` | stricter |
| `SlowLineTest`, on replies that take any time | stricter. The read gets 20 s in place of two minutes, and must still succeed |
| `RollingUpgradeTest` | as strict. It waits for a health that shows the old protocol, and then asserts the same |
| two planted bugs in `LotHistory` | the same faults in the new code |

The others only lost a mark, gained cases, moved a helper or followed a signature.

## The raw clock

A change after one restart [now keeps its order](bugs/slew-there-and-back-displaces-confirmed.md). Two tests used it to show what lists say of a change that cannot be ordered, so each has a second fault and the same assertions:
`OrderOfInstructionsTest.everyListFailsUntilAChangeThatCouldNotBeOrderedIsGivenAgain` restarts again, and `TellingTest.theNoteOnAnUndatedChangeEndsOnceItIsGivenAgain` sets the clock.
`OrderTest`'s slew there and back, and the oracle's `slew`, move the same two clocks as before, and leave the raw one alone.

## A repeated withdrawal

Three tests pinned exit code 1 for [the repeat of a withdrawal by reference](bugs/repeated-withdrawal-exits-1.md). Each still checks that the line's new bid stands.

| test | now |
| --- | --- |
| `PlannerTest.aRepeatedWithdrawalLeavesTheNewBidThatHasTakenItsLine` | done, and its row must show the named bid as withdrawn |
| `TwoMachinesTest.aChangeThatIsRenewedLeavesTheNewBidThatHasTakenItsLine` | done where marks name bids, and passed over as before elsewhere |
| `repeats.txt`, "a bid after a withdrawal takes its line" | 0 and the withdrawn bid, and that machine must then see the new one |

The oracle's model [changed in three places](oracle.md#thirteen-histories-traced).

## A fourth reading

A second reader, a model that wrote none of them, read the changes to tests since ee62a713.

| test | verdict |
| --- | --- |
| the three on a repeated withdrawal | rightly changed. 4.0.0's manual gives exit code 0 when all is receipted and stands |
| the oracle's `Change.mayFail` | as strict. A confirmed amount must still stand |
| `Manual.untouched` | as strict. No bid changes on such a lot, so it cannot show half a book |
| `Placement.isUnlistedTwin` | a fair reading of "a file that lists both". It excuses one refusal, and allows no other bids to stand |
| each of the oracle's listings closes a second later | no check changed |
| `ModelDifferencesTest` | each of the seven fails by itself. They shared one mark, and now have one each |
| the manual on a numbered row | the model is unchanged, and the row still gives way to another machine's change of its line, as in 4.0.0 |
| `OvertakenOrdersTest`, `BarsTest`, `HeldBarsTest` | as strict. Crossing is still tested under both editions, and the older date has its own case |
| `ArchivesTest`, the damaged store | stricter. It fails if the folder is deleted at an ordinary start, which was run |
| the handover tests call `validator accept` | a new step for administrators, with the same assertions |
| the simulator's bid in the wrong shard | stricter. The old model asked for shares of a refused bid, and the new one forbids opening it |
| the simulator's small allowances | no check went. But one seed in twelve now means another day, with at most three bids for each account |
| `AddedLotsTest` | as strict. It is the same boundary, with five entries to a lot in place of two |
| `CommitsTest`, a commit ahead of its members | stricter |
| `StandbyTest`, stopped books, and `VoidedChangesTest`, a new amount | each gained a step as it lost its mark. Both histories also pass without it |
| `StaleBoundTest`, the first | the same assertions, with other amounts |
| `BlindToAmountsTest`, a lot's lowest line | twelve tries in place of eight, under both editions. A fixed order fails with any number |
| `WinnersAtOneValidatorTest` | it pinned the failure in a confidential auction. That case is now marked |
| `DatingTest`, a withdrawal under a revoked key | the same assertion. Its machine now really seals under the old key |

The others only lost a mark, gained cases, moved a helper or followed a signature.

### The reverted attempts

The same reader built each attempt at its own commit, and ran it.

| attempt | what the run showed |
| --- | --- |
| doubting a backdated order | as told. Only the case with a bare quorum fails |
| a wider margin for an untold slew | as told. In an hour without a read, a change lost to one from a minute before it. It wins since the revert |
| a sweep that ends a plain bid | as told. The marked test for a lot's withdrawal passes, and a list after it shows the ended bid |
| a withdrawal by the words' mark | as told. The marked test passes, and in the other order both bids stand |
| steps dealt at random | as told |
| a credit limit by each validator's count | as told, with three findings. It was known beforehand to need an agreed figure, and the design with one is untried |
| a limit on heads | both new cases fail. The tests hand it the count, so its counting was compiled and never checked |
| two ways to keep room for lone withdrawals | as told, with four and nine cases |
| counting certified bids | as told |
| opening from old combinations | as told. Eight cases of `LateBarTest` fail too. It is half of a design |
| marks for old steps | as told |
| waiting for one brisk reply | as told. The liar held the reader in three runs of four |
| putting reads off | the marked test passes. The days were not run again, and cannot judge it: one with no readers missed more bids than one with them. So the revert rests on the profile alone |

The argument that [`bid send` must read every earlier row](bugs/load-standby-cannot-withdraw-in-time.md) holds as far as it goes, and nothing was built.
The one on [a slow line](bugs/slow-line-floods-itself.md) overlooks a fix. Seven validators could vouch for the hashes of a listing's pieces, which needs a new request and no stored format.

## A bid is timely at 400 ms on a day with faults

`CheckerTest.aBidMissedHalfASecondBeforeTheCloseCountsOnlyInTheNearerFigures` pinned the old margin of 1 s. It now expects that bid to count as missed, which is stricter.

## With the one table of entries

| test | change | why |
| --- | --- | --- |
| `IdleTablesTest.noWriteIsLostWhileAnotherThreadMovesThePages` | replaced by `aTableThatAnotherThreadMayBeWritingKeepsItsPagesUntilItIsAtRest` | pages no longer move beside a write, so the test now checks that they do not |

## With shares closer to the close

| test | change | why |
| --- | --- | --- |
| `LinkedOpeningTest.linkedChunksWaitForMoreLinksAndAreThroughBeforeTheLastSeconds` | the chunks must still wait at 3 s of 10, where it was 2, and be through as the last seconds begin at 5 s, where it was 4.5 | it pinned the old wait, which [was changed on purpose](the-close.md) |

| `SetRulesTest.aConditionalChangeOverrides...` | its day is now of V5 | a V6 cut can have no conditional change, and its tally no longer knows the form. The expected statuses are the same |
| `MarkRulesTest`, eight planted bugs | they name the classes to which the rules have moved. The commit for a key with no number now also writes to that key, since reading it has become harmless | the same vectors and invariants |
| `FloodHeapTest` | its overflow is off the heap, as a validator's is, and 30 MB are truly free in place of 40 to 59 | the overflow's 26 MB were on the heap, and it passed only when the collector had left garbage behind. With `MarkSweepDeadRatio=0`, 3a8ab191 fails the old form too |

## The reading accounts became real traders

- `CheckerTest.aQuorumsReadMustShowEveryRowThatHadAReceipt` went with `reads.csv`. Four cases now plant wrong awards, a false "it stood already" and a false "nothing was sent". A rehearsal no longer holds each read to the receipts before it, which `cli/src/test/record` and the simulator still do.
- `RehearsalTest.alsoWithManyChangesAndAccountsThatRead` became `alsoWithManyChangesAndRealTraders`, with the same day and faults, and half of the accounts as programs. A first version also had 112 cold commands in its 8 s, and failed twice in two runs: on four cold validators that shared four busy cores, only 26 of 112 got in before the quorum was gone, and even raw rows waited 2 s. The old test's bids never waited for their reads. The commands were taken out, so cold commands are tested only on the calm day of `RealDayTest`.
- `RealDayTest` expected more requests for each row of an account with a desk than of one without. That stopped holding once desks were kept current by push (1.97 against 2.11), and it depends on how busy the accounts are. It now shows that desks run by their connections.

## With roll calls

| test | change | why |
| --- | --- | --- |
| `Weather`, `StaleAnswersTest`, `BoardRoutesTest`, the oracle's `Uplink`, two of `client.test.ts` | a fault of reads, or of the time, also fails a roll | an extract would get round the fault, and the test would show nothing. No expected outcome has changed |
| `ClusterClockTest.aSlowFirstReadingIsTakenOnceMore` | the second reading is a roll, where it was a status | that is now how the time is asked |
| `OrderOfInstructionsTest`, the two with `exits 2` on a slow line | the first try has slow answers, where it had slow questions | a command's first request now gives the time, so with slow questions it can tell the order at once and succeeds, which the model allows. With slow answers it still cannot |
| `CautiousAnswersTest.aKeyFileThatIsDamagedDuringABookGivesExitCodeThree` | no longer expected to fail | it passes, but perhaps only because reads end sooner. Nothing was mended for it |

## A lane goes on through slow rounds

A lane whose process keeps up now stops after 3 s without a certificate, where it stopped after 0.6 to 1 s without a receipt. That [was changed on purpose](slow-rounds.md).

| test | change | why |
| --- | --- | --- |
| `OverloadTest.stall`, `AdmissionTest.aLaneWithoutVotes...` | they wait 3 s for the lane to stop, and expect the same from then on | they pinned the old wait |
| `TimelyReceiptsTest.aLaneWhoseReceiptsComeEverLater...` | its peers fall behind by 400 ms a batch, where it was 100 | the old rounds never reached 3 s |
| `TimelyReceiptsTest.aSlowLaneThatMovesTakesNoMore...` | now `...GoesOnThoughItHasAFullBatchOut`, which expects the opposite | that brake was the bug |
| `PaceTest`'s three cases of `STALLED`, `OverloadTest.aQueueThatGetsNoTick...`, `RestsTest` | deleted with their code | `SlowQuorumTest` and `ReadBudgetTest` take their places |
| `HungDiskAnswersTest.aBidIsRefusedWhenItsWait...` | the bid must have its receipt in 500 ms, where it had to be refused in 2.2 s | an owner now proposes while its disk hangs |
| `OverloadTest.aBidThatWasHeldUp...`, which was expected to fail | now in `TradersDatesTest`, and passes | the bench's clock is in 1970, before any revision |

## With standbys and outlooks

| test | change | why |
| --- | --- | --- |
| `SlowNoticesTest` | it wants the first notice to tell of a wait of over 200 ms, where it wanted three notices in one packet | [the outlook](standbys.md#the-outlook) has replaced those |
| `ClientPolicyTest`'s counts of requests | they leave standbys out, which cost a port a quarter of a request there and two packets | each bid has one by design. The limits are the same |
| `StandbyTest.noWordKeepsTheCopiesFromTheClose`, of the client | it wants the four copies within 320 ms, and not 440 | they now go sooner, and a fifth followed within the old time |
| the rehearsal's `sit_with_notice` | its notices ask for the longest wait, and name every validator as a laggard | it is the worst that a liar can now say |
| `LotsFileTest`'s bad quantities | the first is 1,000,001 where it was 0, and the range in the message starts at 0 | a lot may now offer 0 MW |
| the lists of commands in `StaleAnswersTest` and `FollowingHandoversTest` | they gain `bid put` and the exchange's new commands | each must name every command. That showed a draft being made for a cluster that had handed over |

## Two false alarms of the simulator

Seeds 300402 and 302610 failed on 6d5956c7. Neither came from a recent change, and in neither could a bid have been lost.

| invariant | change | why |
| --- | --- | --- |
| `certified-stays-stored` | a batch that is kept as a spare counts as stored | the eighth process had it on disk as the third rival in its place, and `BatchServer` serves spares |
| `receipts-are-revealed` | a report counts while its disk exists, or once another process has heard it | every report had been swallowed, the clocks were set back by 9 s, and five of the six reporters lost their disks. So they rightly voted again. No process had, or could get, the old reports |

If a few liars had heard those reports, the second day would have been a true loss, and the check would still show it. It needs honest clocks that are wrong, which the promises exclude, and they now name this case.
I considered sending a report only once a quorum has stored the seal. That costs every close a round trip, to guard against what the model leaves out.

## Verdicts on the speed work

A [second reader](reading-the-speed-work.md) read each change from "A bid is timely at 400 ms" on, and the lines that other tests lost since 3a8ab191. It ran none of the old forms.

| change | verdict |
| --- | --- |
| cold commands out of `alsoWithManyChangesAndRealTraders` | **a failure was set aside.** The old test had no cold commands, so no old check was lost by it. But they delayed other accounts' raw rows by 2 s, and handshakes later starved the real day on separate machines too. No test has cold commands under faults, and nobody has run the failing form since the budgets came. It should come back |
| `reads.csv` and its check | weaker. No rehearsal holds a read to the receipts before it, just when reads have changed. `extracts-are-current` does so in the simulator |
| `CautiousAnswersTest`'s damaged key file | not shown to be mended. The test may no longer reach the fault, so its passing says little |
| `OrderOfInstructionsTest`'s slow line | sound. The oracle still judges slow questions in generated histories |
| the oracle's `mayAskNothing` and `mayPrecede`, not listed above | sound. They loosen the model only for direct instructions, as the manual does |
| the tests of a stalled lane | they follow a change of design, and assert as much at the new wait. The cost is real: a lane without votes keeps its clients' bids for 3 s, and only standbys and copies cover that |
| `TimerTest.aSlowTickSendsNoClientElsewhere`, not listed above | a little weaker. Its bound subtracts `STALL`, where the old wait's successor is `LONGEST_FLIGHT`. With that, its two sides are equal |
| `ReaderTest`'s liars who hide a lost quorum, not listed above | deleted with `QuorumWatch`. A quorum's signatures on each push now show that it works, and `RollLiarsTest` holds pushes back |
| `ClientPolicyTest`'s counts | the limits are the same, but no longer bound all requests |
| `LinkedOpeningTest` | one bound is stricter and one looser, as the design moved |
| `IdleTablesTest`, `FloodHeapTest`, `SetRulesTest`, `MarkRulesTest`, the planted bugs, `SlowNoticesTest`, `ClusterClockTest`, `RefillingTest`, `LotsFileTest`, `RealDayTest`, the faults that meet rolls | as strict, for the code as it now is |
| `CheckerTest` at 400 ms | stricter |
| the simulator's two false alarms | sound, by the code; the seeds were not replayed. A spare is on disk and is served. A report counts again once anyone hears it, and every cut that could be attested is still checked. One that travels only inside another message does not count as heard |

## Direct instructions in the record

| test | change |
| --- | --- |
| `cli/src/test/record` | A third of its calls are now [direct instructions](trial-of-direct-instructions.md#the-record-of-real-clients), so a seed gives other bids under the same faults. The order of instructions is judged by promise 8's margins where one of the two is direct, and as before otherwise |
| Python's `test_awards_have_megawatts_deliveries_references_and_charges` | The same assertions, but the curtailment comes before the reads that hid a stale answer |

## Verdicts on the last changes of the speed work

A model that wrote none of them read the changes to tests from 12c80e77 to eafcae0a, and some earlier ones again. It ran nothing.

### New fault tests that gave way after they failed

These were new, so no released check was lost. But in each the test changed, and the system still fails the first form.

| test | what happened |
| --- | --- |
| `SlowQuorumTest`, syncs of 2 s | The case failed and was taken out. Bids from 6.8 s before the close get no receipt, where the test's bound would be 4.3 s. It is a known issue, with no marked test |
| `SlowQuorumTest`, starved survivors | The case failed and was taken out. [The day](slow-rounds.md) misses 168 bids, the earliest due 3.3 s before the close. It is a known issue, with no marked test |
| `ClientPolicyTest.twoStarvedSurvivorsLoseTheirClientsAndCostNoBid` | It wanted 99% of the waits under 500 ms, and got 543. It now wants all under 1 s. That bounds the last 1% too, but lets the other 99% take twice as long |
| `RehearsalTest`, cold commands | They failed in two runs of two, and were taken out. On separate machines they then were most of the misses with 7 silent, so the failure should not have been put down to the busy cores alone |

The first forms of the two `SlowQuorumTest` cases were never committed. Those histories and the 543 ms are as reported, and were not run again. All four should come back, marked as expected to fail.

### The others

| test | verdict |
| --- | --- |
| `exchange run` in `StaleAnswersTest` and `FollowingHandoversTest` | **a gap.** It is exempt as a server, but unlike the desk and the board it has no case of its own there, and `DailyRunTest` has no lost quorum or handover. By reading, it lists only on a quorum's word and not after a handover. The new commands that only order are also exempt from `StaleAnswersTest`, like the old ones |
| `HungDiskAnswersTest` | changed after it failed, and rightly. A receipt in 500 ms is more than a refusal in 2.2 s. The refusal once the stall shows is still checked, but no case now has a hung owner refuse a bid that it had queued |
| the client's `StandbyTest.noWordKeepsTheCopiesFromTheClose` | its timing changed after it failed with 6 requests for 5. It is stricter on when the copies go, and **weaker on their number**, since nothing there bounds them from 320 to 440 ms |
| `AdmissionTest`, `OverloadTest` | the same assertions at the new wait, so a lane may go on for 3 s where it had about 1. The case of a queue with no tick went with its code. Two new cases hold the overtaken lane and a waiting bid's place |
| `TimelyReceiptsTest` | looser, by design. Receipts that fall behind by 100 ms a batch need no longer hold bids back, and the case of the full batch is reversed |
| `PaceTest`, `IdleTablesTest`, `FloodHeapTest`, `SetRulesTest`, `MarkRulesTest`, `SlowNoticesTest`, `LinkedOpeningTest` | unchanged since the verdicts above, and not read again |
| the planted bugs | two were missed once the table had replaced their code. The reversed revision is now planted in both places, so neither is shown to be caught alone. The commit for a key with no number now also writes, which is a louder fault. The misdated roll now gets a day with liars. Each must show the same symptom as before |
| the simulator's `extracts-are-current` | stricter. A later extract no longer makes up for what an earlier one hid |
| `cli/src/test/record` | the same check between checked commands. Direct instructions get the margins of promise 8 and no more, but the time since the machine heard the clock is taken from the auction's opening, which is generous. A third fewer calls are checked commands, and old seeds give other days |
| Python's awards, and its postponed book | stricter |
| `PartsTest` | as strict for `Findings`, whose version is now 2. `HostReport` is still at 1, so its next version is no longer the one tried |
| `EvidenceTest`, `DocumentReadingTest` | the same assertions, through new signatures |
| `WarmUpTest`, `CapacityCommandsTest`, `DailyRunTest`, `OrderOfInstructionsTest`, the record's `CheckerTest` | they only gained cases or followed a signature |

## The simulator's first days

`SimulationTest.everyInvariantHoldsOnTheFirstDays` plays 40 days, where it played the first 24 of them. No invariant had failed. The test also demands that every marked path is reached,
and after the changes to the ticks none of the 24 had a lane pass entries on. Four of the first 60 days do, and two of those are among the 40. Every demand stays, and those that count grow with the days.

A second reader found it stricter on invariants, and slightly looser on reach, which now has 40 chances. It saw no hidden failure, and suspects that skipping lagging helpers (9d48c3e1) made the path rarer.

## The calendar in a lost quorum

The first draft of `DailyRunFaultsTest.withoutAQuorumItSaysSoAndAfterwardsDoesEachThingOnce` expected `days_unlisted 0` from a command that has never heard a quorum. By design that command does not know, and leaves the metric out.
The test now demands that it is absent, and that no listing is begun.

## The oracle and books for one border

Both of the oracle's lots now have a border, so its listings have other ids. `Hearing.isLive` looks at each line of an instruction, which is the same for all but a border's book.
`Carrying` lets `bid again` go on after a border's book that was to change no waiting bid. [Both changes followed failures](firm.md#a-book-for-one-border) of the new verb.

## The tests that had given way are back

| test | now |
| --- | --- |
| `SlowQuorumTest`, syncs of 2 s | marked as expected to fail. The earliest miss is due 5.0 s before the close, against a bound of 4.3. A window of 24 batches and 4.5 s gave 4.8, and was not kept |
| `SlowQuorumTest`, starved survivors | passes: 71 missed, the earliest at 652 ms, against a bound of two pauses and 300 ms. The first form was never committed, so this one follows its description. Two other timings, under that wider window, gave 618 and 642 ms |
| `ClientPolicyTest`, 99% under 500 ms | passes, beside the later bound on all |
| `RehearsalTest.alsoWithColdCommands` | its first form, beside the one without commands. It passes on 32 shared cores, and fails on four starved ones. It is not marked, since a mark fails where it passes |
| the client's `StandbyTest` | the first form failed, since a fifth copy followed four that had no notice. It passes since a busy cluster's notices get longer |

Three things in the rehearsal changed after a day had failed, and want a second reader.

Two things in the rehearsal changed after a day had failed.

- A command that repeats a withdrawal across the close is rightly told that it is done, if the earlier one counts. The check called that "acknowledged and not revealed". It now takes such an answer for "it stood already", which must be true of the line's last counted row.
- A cold account's row that goes back to an earlier amount of its line goes by `bid put`. `bid place` stops it by design, and the check called that "passed over".
- Real processes no longer run under `nice`, after they had been nearly all of two days' misses. That makes their part easier, and their load host's other traders' harder.

## Takeovers

- `ReadWatch` read an open auction's batches from the disk, where the route reads them from memory. It failed for a machine that had fetched a batch and not yet synced it. It now reads what the route reads.
- `RecoveryTest.aSpareMovesOnTwelveWholeDisksAndNeedsOneMoreAnswer` had a leave that named no machine. It now names the one that it replaces.
- The simulator's administrators changed after two days failed. As a day heals, they mend the full disk of a machine that is handing over, and they restart a spare that shared its address instead of giving it a new leave.
- The planted bug of a start that ignores its rival was not caught in 300 random days, and has a scripted day.

The oracle's `ClientStandIns` gained a stand-in for the client's UDP socket, which gives none. Without it a connection on paper opened a real socket and stalled, and most of the oracle's tests failed. So the oracle plays no datagrams.
The client's `StandbyTest.fourCopiesAreAllEvenIfNoneIsAnswered` lost its mark, unchanged, since a busy cluster's notices may now take longer.

## A second reader, for all changes since b7aea572

A model that wrote none of them read every removed or changed line of a test, of the rehearsal's checks and of the simulator's. No test was deleted, and none had a limit or a seed changed. These were loosened after a failure:

| change | verdict |
| --- | --- |
| `Doubts`: a cold command's "done" with no receipt and no row counts as "it stood already" | **Looser, and wider than its cause.** It covers any cold row at any time, and not only a withdrawal that was repeated across the close. The line's last counted row must still say the same, so it can hide a lost entry only if that changed nothing. A row with a rank is judged as before |
| `Commands.goesBack`: such rows go by `bid put` | **A changed workload.** The old one was wrong, since the manual has `bid place` stop there. The rows are still judged, but they skip the reads of a checked command, so cold commands' misses and waits before and after 238dcc7f are not quite comparable |
| the oracle's `Carrying` | **Looser, and the manual was changed to match the client.** It applies only to a border's book, and only where that was to change no waiting bid, so no bid is placed that the trader had overridden. The model is not independent of the client there |
| the oracle's `Hearing.isLive` | a fault of the new verb's model. It is the same for every other instruction |
| the simulator's administrators mend a full disk, and restart a spare that shared its address | **Looser on progress alone.** So no simulated day shows that a handover ends while the old disk is full, or that two processes at one address sort themselves out. Neither is promised. The day's end also renews the leave of a superseded spare, which is why no day could show a leave displacing a live machine |
| `ReadWatch` | as strict. `OwnEntryRoute` does read `heldBatches` from memory |
| `DailyRunFaultsTest` | as strict. The first draft wanted a figure that the command cannot know |

The rest:

| change | verdict |
| --- | --- |
| `Nemesis` heals every honest machine where several spares refill | looser on those new days alone, as the rule of 12 whole disks requires |
| `Eavesdropper` takes any of a validator's machines' clocks | as strict, since secrecy counts validators |
| `Verdict` with a slice missing | It no longer blames winners and sums that it cannot judge, and the day still fails. `SeveralDaysTest` is stricter |
| `Timeline` counts spares | Results are due as if the spares came at once, which is stricter. For the same reason it would not notice a result that came before they had |
| `ApiTest` leaves out the new `placement` reply | **A gap:** no test holds that reply to its schema |
| `ShardRelayTest` | stricter. It pins two failures before the relay turns to another validator |
| `StandbyTest`, `ClientPolicyTest`, `SlowQuorumTest`, `RehearsalTest` | stricter. `alsoWithColdCommands` fails on starved cores and is unmarked. The starved survivors' timing was chosen after the first form was lost, so it is a new test |
| `RecoveryTest` | as strict. Its first form passed only because a leave displaced any machine |
| the others | new signatures, or added cases |

## A third reader, for the last changes

A model that wrote none of them read these at 116ae682, and ran none.

| change | verdict |
| --- | --- |
| `StaleAnswersTest` exempts `/api/firm` | as strict. The route gives the desk's users and its own log, and asks no validator |
| two Python tests cancel their auctions at the end | as strict. No assertion changed, and the module had passed the documented limit of 8 unsettled auctions. If either fails earlier it leaves its auction, and a later test may fail too |
| `FirmTest` expects "put and withdraw" | stricter. That call has a bid and a withdrawal, so the old "put" pinned a misleading entry. `FormTest` has all three cases |
| the oracle's stand-in gives no UDP port | as strict on what it checked before. **A gap:** neither the oracle nor the simulator plays datagrams, which are now a lone bid's usual path. They rest on `DatagramsTest`, `FramedConnectionTest` and real clusters |
| `FollowingHandoversTest` | stricter. It gained two commands, and the product was mended to pass |
| `WorkloadTest` | unchanged since b7aea572. Its last two changes added cases, and made its written day a real one. `VanishingTenthTest`, beside it, keeps its case and gains two |
| real processes run without `nice` | **An easier workload, changed after misses.** No check is looser, and a user's command has no `nice` either. But those processes' misses and waits before and after 9197ccae are not comparable, and the same commit made commands quicker, so neither gain is known alone |

## A fourth reader

A model that wrote none of the product read these.

| change | verdict |
| --- | --- |
| `Doubts` | **Narrowed to its cause.** A cold "done" with no row now passes only for a withdrawal that was answered after the close, on a line whose last revealed row is a withdrawal. The wide form passed three false ones, which `CheckerTest` now plants: one before the close, one on a line with no row, and a bid whose amount stood before |
| the record's schedule for seed 5 | **The old schedule was wrong.** With three of seven paused, the fenced one's spare is the fifth, so a result may come before they wake. The limit is 12 s stricter. The check that no result comes without a quorum says nothing on that day, and rests on seeds 1, 2, 3, 6 and 7. Nor does it demand that the spare comes before the others wake |

That reader changed the oracle's model in three places, **after failures and after reading the client.** In each the manual already gave the client's answer, and a success would have needed a guess.
Each allows one more answer and no other bid. The three histories in `CautiousAnswersTest` lost their marks, and now pin the exit codes.

| the manual | the model was | it is |
| --- | --- | --- |
| "a folder that lacks that reference" still tells of a void step | a folder had a reference if it had changed that bid, even by its lot | only if one of its commands spelt it out |
| after a postponement, "that folder lists a bid whose withdrawal had no receipt as `unconfirmed`" | only if the withdrawal had not arrived, which a cancelled listing cannot prove | also if its command ended unconfirmed |
| among void bids, a row "is stale if any of its lot's lines had it and lost it" | a bid that was withdrawn after it became void might stop a row only on its own line | on any line of the lot |
A second model found each answer in the manual, and judged the change sound. It also read the oracle's `Uplink`, where a late read now ends when an entry is sent and not when one arrives.

| later change | verdict |
| --- | --- |
| `RollLiarsTest.oneValidatorSuffices` | stricter. Only the first validator answers, and the questions are counted |
| `RollLiarsTest`, slow handshakes | **Looser on a slow run,** after a failure. It allows one more question for each 250 ms that passed, which is the client's rule |
| `RollLiarsTest`, the page at a close | as strict. The marked case has a new name and the same body, and a silent validator has a case that passes |
| `client.test.ts`, one validator's extract | The client's timers are held, so it would not notice one that is too short. It now shows that a doctored extract is passed over with no timer |
| `deadline.ts`, `WarmUpTest`, `FramedConnectionTest` | as strict |
| `Slicer` gives real processes load hosts of their own | **An easier workload, chosen after misses.** The rows and checks are the same, and no trader's machine starts others' processes. Real days before and after e9c35bd5 are not comparable |
| `BiddingTest`, a burst that spreads | **Moved after a failure,** to simulated time in `BerthTest`, with the same bound and four seeds. No test shows the spreading over real sockets |

The same reader changed the oracle's model in five more places after a second search, again having read the client.

| the manual | the model now allows |
| --- | --- |
| a list "exits with 1 if a bid that you have not withdrawn does not compete" | that, if the folder's last word on a line is a bid that missed the close |
| "a bid whose withdrawal is unconfirmed ... still counts as a bid beside a new one" | that stop, after a postponement, even if the withdrawal had arrived |
| `bid again` copies a word "if you have given nothing for that line" | no copy of a lot's withdrawal, if the folder has an unconfirmed instruction on that lot |
| "a new amount, deposit or line ranks as a new bid" | no note of a new rank, if the old line keeps its amount and deposit under another reference |
| a put's slips "are judged by what the folder knows" | the range of the cancelled listing, in a program that has not heard of the next. It had taken that listing to have none |

## A fifth reader

A model that wrote none of them read the changes to tests from 6bd8f80c to 8ace6d54, and ran none. It judged the five changes above sound, and found one that this page lacked.

| change | verdict |
| --- | --- |
| the suite runs two rehearsal classes at a time and not four, and the tests of secrecy apart from them | **A quieter machine, chosen after `SeveralDaysTest` failed.** No test's limits or days changed, and the product's turns on its core thread were mended too. [The suite's journal](test-suite-time.md#the-suite-starved-its-own-rehearsals) has the cause |

## Two machines of one validator, and the vote clock

Seed 4304258 at a0b84c4b broke `ranks-follow-time`, and the fault was the check's. A machine that was said to be gone restarted beside its spare, at the same address, and took boot 3. The spare had boot 2, and no move could tell it so.
Boot 3 signed a receipt, and 2 ms later boot 2 voted at a time 3.8 ms before that stamp. The check held a vote to every receipt of its validator, though this process had neither signed nor inherited that one.
Such a vote is in no certificate of a later batch, by [argument B](spares.md#why-it-is-safe), which `one-process-counts` checks.

The check now holds a vote to the receipts of its own boot and all earlier ones, and as before to every receipt from before its start. It excuses only a later boot's. The day itself is unchanged, and passes to its end.

A second model read that change. It is **looser after a failure, and no wider than its cause.** A process is still held to every receipt from before its start, and the checks that a later batch ranks later and that one process counts are unchanged.

## For 7.0.0

| test | change | why |
| --- | --- | --- |
| `PlantedBugTest`, "a batch firm once the next is certified" | It plays the new scene `LONE_CERTIFICATES`, with the same symptom. | Random days showed it so seldom that a shift in the dice left none among 300. Seed 679 did. The scene shows it on each of five seeds. |
| `RefusalsTest`, the last revision | After "pending" it asks again for the receipt. | A validator that hears no lane for 160 ms sends its client away, unless a heartbeat falls into that time. The checks of orders shifted the heartbeats. |
| `close.test.ts`, two cases | The call that is held until the close loses its `Gavel-Given`. | The page did not send that before. A call that is held up for over 5 s is now refused for that reason. |
| `again.test.ts`, a change that meets a postponement | The page's overview is held back too. | A dialog that has heard of the cancellation now sends nothing. |
| `MarketTest`, a whole day | It expects two more rows, and one more replaced bid. | A withdrawal by reference now states the lot's other bid again. The money is the same. |
| the oracle's `Curves`, and one case of `WrongBidTest` | A named change may end earlier instructions on its lot. | **That is looser,** as an independent model tester found. It is the open bug of `BesideAChangeTest`. |
| `ReleaseMaker` | It names its two changes by lot and line. | The fixture then has the rows of every earlier release, so `ReleasesTest` is unchanged. |
| `Years` | The old day is audited while the next cluster still runs. | An old cluster now asks its successor whether a key may read. That is a real loss of availability. |
| `LotsFileTest`, `CapacityCommandsTest`, `StaleLotsTest` | They expect the refusals of [the new rule](unstated-offers.md). | They had pinned the guesses. |
| `OverlapsInOneFolderTest`, the older revision | The newer command reads its file first. | The first form had an order that no two commands can have. |

### With the budget, tied changes and sightings

Four independent model testers each checked the changes of one part.

| test | change | verdict |
| --- | --- | --- |
| the oracle's `Curves`, `WrongBidTest`, `MarketTest` | The loosenings above are taken back. | As strict as in 6.0.0, or stricter. Two cases of `MovedBidsTest` had lost their exit codes, and have them again. |
| the oracle's `Tie` and `Judge` | `Tie` states the tally's new rule again, and `Judge` compares a tied change by its header's line. | **Weaker.** The model accepted three bugs of that rule, since it does not say what the trader meant. |
| the invariant `BARS_ARE_NOT_BACKDATED`, `HeldBarsTest`, `LostQuorumTest` | An order also counts with seven sightings in time. Cases that pinned its loss now want it to count. | **Weaker, as the promise is.** The old bug lost a revocation in an ordinary outage, and was judged worse. |
| `RollLiarsTest`, a page whose validator falls silent | It had been given a result. | Looser, so the original is back, and is expected to fail. |
| `CrowdTest` | A draft's case was swapped for an easier one after it failed. | The original cases are back, and pass. |
| `Rush`, `StrainTest`, `CoresForReadsTest`, `TallyingTest`, `StandbyTest` | They follow the new rules of the port, the rows and the budget. | As strict. |
| `HandshakeStormTest`, its new case | It waits for one closed connection, where its first form wanted 21 in a row. | No second reader. |
| `StandbyTest`, five liars in the last 2 s | Unchanged, and expected to fail. | It is wrong: it has 5 liars among 10, which tolerate 3. It needs replacing. |
