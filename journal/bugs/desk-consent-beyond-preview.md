# Consent at the desk covered what its preview had not warned of

Found by an independent model tester of the desk, in a browser.

**How it showed.** "I want both to stand" was ticked for one lot. A command then bid on another lot of the file, and both bids stood there too. "I mean it"
for a price also let through a folder that proved to be old after the preview.

**Cause.** Each consent was one flag for the whole request.

**Fix.** A `Consent` can hold what was `Shown`: the slots of the bids that the new ones stand beside, and whether the folder was known to be old. It
covers only those, checked under the store's lock. The preview now also shows another copy's bids on a lot, and says if the folder is old.

**Cost.** A forced further bid from the desk waits for a comparison, like any other.

**Test.** `meant.test.ts`, "consent to a second bid covers only the bids that the preview warned of" and the case after it. Both place the bids on 2.0.0.
