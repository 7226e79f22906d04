# Two false words about what 5.0.0 stored in an outage

Both showed in [an upgrade on real processes](../old-bug-scripts.md#on-600), and `OutageFoldersTest` has each.

**A bid that stood was called not sent.** 5.0.0 held a further bid back if it had a reference, or if its listing had no marks, and `OutageEntries` works that out again from the note that was stored with the entry.
`bid again` gave its copy the whole origin of the waiting bid, note included. New listings have no marks, so the copy of an unnamed further bid passed for one that was held back, and the list advised giving it again. A copy now keeps only the moment of its instruction.

**A withdrawal by reference stayed in doubt.** It ends its bid on any line, so no later entry on its own line made it needless, and the list asked for it to be given again. But no command seals that form any more, so only a desk's resend ended the doubt.
The list now takes a later book, or a later withdrawal of the lot or of that bid, as the repeat.
