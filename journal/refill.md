# Refilling a settled auction: open it again

## The problem

A validator with a new disk copied each settled auction's result and rows, and nothing else. Batches, combinations,
reserves and the log before its snapshot stayed on the disks of that day. Replacing those one by one, which the manual
calls safe, left an auction that could be read but never audited. It was noticed while fixing a simulator failure of the
same kind for rows. No test failed, because none exported after a replacement. 36ed49c made
the change, and the commit before it has the old copier.

## Options

- **A streaming copier.** Fetch each lane from the top down, then each chunk's evidence, and verify it against batches
  read back from the disk. Its memory is one chunk. It is also a second implementation of fetching, of checking
  signatures, and of opening blinds, in a path that runs rarely. I did not build it.
- **Open the auction again** (chosen). Replay the log to the settlement, which gives the same `Auction` that a late
  process holds, and hand it to the ordinary `Lanes` and `Opening`. They already fetch from peers that have finished, and
  trust none. The new class is 60 lines. The price is one more auction in memory, and the waits that those classes make
  for peers who are not coming: 1.8 s for an auction of 2,000 bids, on a busy machine.

For the log I first meant to download old snapshots page by page. Computing them from the blocks needs no new transfer
but that of blocks, and it repairs a second gap. A process that catches up keeps only four checkpoints waiting for a
certificate, so it could compute one and never get it signed.

## Archives

Reading the old copier showed another fault. The mark that an auction is archived is on the disk, so a new disk wanted
the rows of every archived auction, nobody had them, and it stayed unready for ever. Now it asks. Believing the first
2q-n answers would let six liars and one early archiver keep an auction off every new disk. So 2q-n are believed only
after ten seconds in which nobody gave a batch, and q-1 at once.

## What grew with the days

Found by reading, and too small to see in thirty days:

- Every start read each old result from the disk on the core thread, to see whether it was there. That is about 2 MB
  for each day of 20,000 lots. A stored count of the auctions already checked replaced it.
- Every heartbeat and every block copied the list of all ended auctions.

What still grows in memory is one summary for each auction, which stops its id from being listed again.

## How it is checked

Each simulated day now ends only when every healed process holds the history, listing and opening of every settled
auction. `YearsTest` replaces every disk of real processes, then exports and audits each day.
