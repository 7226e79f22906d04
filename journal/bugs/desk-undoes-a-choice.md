# The desk could undo the choice of an auction

**Found by** a browser test that once waited 90 s for "You have no bids in this auction".

**How it showed.** The test reloads the desk and chooses a new auction. In that run the wall clock had also stepped by 14 s.

**Wrong guess.** The step seemed the likely cause, since it ends a reading of the validators' clocks. With the clock of a 3.0.0 desk stepped by 14 s
either way just before the reload, 16 tries of 16 passed.

**Cause.** The page remembers the auction that it shows, in an effect. Effects run a frame after the page is drawn, and this one then stored the auction
of that earlier moment. A choice that was made within the frame was undone, and the page stayed on an auction in which the account had bids. Choosing as soon
as the list appeared showed it in 8 tries of 8. Choosing as the test does showed it in none of 80 on a quiet machine, so that it caused the one failure is likely and not proved.

**Fix.** The effect runs before the page is drawn.

**Test.** "a choice that is made as soon as the page appears is kept", in `web/test/desk.test.ts`.
