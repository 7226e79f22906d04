# The page forgot that a book was not set

**Found by** a developer, who tried an independent model tester's faults of the pages again in Chromium.

**How it showed.** A lower book failed in an outage, and the page said so. When the quorum returned that notice went, so a trader who had looked away was not told that the dearer book stood.

**Cause.** The page clears whatever it has said of an outage once that ends.

**Fix.** A book's failure stays until the next instruction. The desk marks it as `unsetBook`.

**Cost.** None.

**Test.** `desk.test.ts`, "without a quorum the desk says so, goes on taking instructions, and sends them again".
