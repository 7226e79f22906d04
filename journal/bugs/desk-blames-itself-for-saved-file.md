# The desk said that it was not running when a file had been saved again

**Found by** a model developer, by reading, and then in a browser.

**How it showed.** A trader chose a file, saved it again, and pressed *I mean it*. The page said that the desk was not running, and to start it again.

**Cause.** A browser refuses to read a file that has changed since it was chosen, and that failed like a request with no answer.

**Fix.** The page reads the file first, and asks for it to be chosen again if that fails. The cost is a copy of the file in the page's memory.

**Test.** `meant.test.ts`, "a file that was saved again after it was chosen is not blamed on the desk".
