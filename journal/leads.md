# Leads

Independent model testers and readers of 5.0.0 suspected these, by reading or from runs with no control. Each needs an attempt to reproduce it.

**Traders**

- On a fresh build, commands that start together each run their own `prepare`.

**Validators**

- With one of four validators paused and 30 credits a second, `exchange accounts` twice exited with 3, and once took 24 s. By reading, it needs equal pages from validators whose heights keep moving.
- `SeveralDaysTest` fails with "no good bid got a receipt" on a starved machine, since bidding lasts 3 s. At machine loads of 150 to 370, it did on two of six days, and 5.0.0 on none of six beside it. On its four worst days, each release counted at most 150 of 1,500 bids.
  In one failure the listing and the sealing were late, so that the first bid left 0.7 s before the close. The check goes by when bids were due, and blames the cluster.
  In the other, 829 bids left over 1 s ahead, but a validator heard no quorum voting from 1.8 to 0.9 s before the close, and the leader was then due to be killed.
- `RehearsalTest.validatorsThatSitOnBidsAndAForgetfulNatCostNoBid` fails on a starved machine, [as 5.0.0 does](bugs/sitter-in-a-slow-cluster.md#measured-again-for-600). Both failed four of nine runs, but 5.0.0 passed over fewer bids. That may be chance, and needs runs under a steady load.
- 21 cold validators on three cores take 20 to 35 s to the result of 300 bids, [even with their repeats backing off](backing-off.md#what-stands-in-the-way). Up to half of that is the shares, whose arithmetic gets a ninth of the cores.
- If an outage ends 300 to 400 ms before the close, as many bids miss with `keep` as without.

## From the testers of 7.0.0

None of these has been reproduced.

- `hand-over` ends the log without checking that the old validators reach the heir's API ports, and cannot finish until they do. After two handovers with the middle cluster retired, the first may refuse the exchange's reads.
- Repeating `curtail` after a handover says that no auction is listed, which invites a second refund by `credit`.
- The audit chain and the calendar's marks can be read by other users under umask 022.
- A connected reader can wait about 10 s on a validator that lags. Uncertified batches of killed lanes may count against their owner for a whole auction.
- Drafts that are sent again with other signatures are each kept, uncharged. `AwardsCertifier` does not scale with the heap. The desk's waiting instructions are bounded by rows, and not by bytes.
- The simulator signs no `AtLeast` order, and drafts no set whose member sweeps its lot.
- The rehearsal and the simulator send no tied change, and no audit of an auction with one has been run. The board's `tieRanks` follows header lines, so it may explain a tie wrongly.
- `Recovery.knowLaterStart` is never cleared, so a false `replaced` may last until a restart. `curtail` exits with 0 when a revision drops a border.
- `Orders.askEach` asks each validator once to hold an urgent order, so a laggard that turns it away is not counted as a holder.
- With most validators silent, a read from one can take over 30 s. The hush of dials after a close also hits an auction that closes within 3 s of it.
- The crowd's drawn day 13 keeps one bid out. With the trader's thresholds set to 1 or 2, 7 of 300 histories failed.
- The rehearsal's reader does not know the status of a suspended account's bid.
