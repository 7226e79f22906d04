# `book()` confirmed the old book while the new one was on its way

Found by an independent model tester of the connectors.

**How it showed.** `set_book` timed out, and the program asked `book()` which book stood. It got the old one, and seconds later the desk committed the new one.

**Cause.** A book with no commit was only a note in the statement, and Python dropped the notes. Before it was stored, it was nowhere.

**Fix.** A statement has a doubt while this process is setting a book, and while one from this folder is neither committed nor given up.
Another machine's unfinished book stays a note, which Python now gives too: a doubt would last for good after that machine had given the book up.

**Cost.** After a book is killed half way, `bid list` in that folder exits with 3 until a book is set.

**Test.** `RunningProgramTest.itsListIsInDoubtWhileABookOfItsOwnMayYetCount`. In the history of a commit that only a liar shows, the sender's own list may now exit with 3.
It does so unless the liar is among the first to answer, and then it shows the book's rows as unconfirmed. That step takes either code, and still forbids "withdrawn".

**Later,** the oracle found a list with no doubt while a held book's sweep could still end a bid. Its members had all been overridden, and only they were looked at. `FalseAnswersTest.aListDoubtsABidThatOnlyAHeldBooksSweepWouldEnd` shows it.
