# After a postponement the desk offered too little, or the wrong bids

Found by independent model testers of the desk and of the clients.

**How it showed.** The offer vanished after one bid on another lot, was absent after two postponements, and failed as a whole if a lot was dropped.
From a restored folder it held a withdrawn bid and an old price, which won.

**Cause.** The page had a rule of its own: one listing back, by the folder alone, and only while the new listing had no bid.

**Fix.** It shows the library's `carryOver`, as `gavel bid again` does, for as long as any of it is not placed, with a table of what is left out.
Where the command needs `--from`, `--further` or `--force`, one button previews those bids too, and the preview asks for the consent.
`Bids.standing`, which asked nobody, is gone.

**Test.** Three cases on postponements in `meant.test.ts`, which fail on 2.0.0. The tester's script for the restored folder passes.
