# The demo's bids missed its close on a small machine

Found by a model reviewer, on four cores.

**Cause.** Bidding lasted 12 s on any machine, while 21 cold validators share the cores and the nine bids go one after another.

**Fix, in part.** The demo first times the same bids in a trial auction, which it cancels, and allows twice that. On four cores it then chose 31 s, and all nine bids had receipts.

**Left.** On two cores, which a test suite was also using, 4.0.0 got no receipt at all. With the fix the trial ended in "no answer came in time".
Two idle cores have not been tried. Each of these is one run.

**Cost.** The trial's time, and a cancelled auction on the board of `demo --keep`.

**Test.** None shows it, since it takes starved cores.
