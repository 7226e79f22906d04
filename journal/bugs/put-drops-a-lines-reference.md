# A put dropped its line's reference

**Found by** an independent tester of the clients.

**How it showed.** A second machine put a new price on a line that follows from a reference, and gave no reference. `bid withdraw peak` then found no bid.

**Cause.** The put takes the mark from the folder, which had not read the line.

**Fix.** Such a line can have only one reference, so every reader gives a bid without one that of the bid below it.

**Cost.** None. A folder that has skipped the book with the reference needs the lot's name too.

**Test.** `SecondMachineTest`.
