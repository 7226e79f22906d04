# The page overrode a waiting instruction that it had not shown

**Found by** a model tester in a browser, in every try, before the release.

**How it showed.** In an outage a file with three unnumbered steps waited at the desk. *Add a further bid* then chose line 2, previewed the bid as new, and replaced the file's 60 MW. Both reports were green.
Likewise a waiting file cut a step from 70 to 10 MW by its reference. The dialog still offered 70, so a new price put those back.

**Cause.** A form's `after` counts as shown whatever the named instructions store. The page named all that waited, but took account only of their rows with a `line`.

**Fix.** The page names only what it is safe to override. A row with a line follows no new bids or book, since those may put another bid there. The dialog's replacement follows only instructions in which it has found, and shows, the bid's row.
Anything else stops the later instruction. So a miss in the page's reading of the queue, as of a long file after a reload, now costs a stop and no bid.

That reading is better too. A further bid passes over the lines that waiting rows may get by position, and the dialog finds a row by its reference or its lot.
That at first took a row with only a lot for every step there, and offered one step the MW of another. A second reading found it, and a row now counts only if it can mean just one bid.

The same tester then lowered a bid after a postponement, and queued the rest behind that. The change failed for its deposit, and the old price was placed again. So the desk now stops an `again` if an instruction in its `after` has not been confirmed by its end.

**Tests.** `WaitingDeskTest`, `desk-megawatts.test.ts` and `pin.test.ts`.
