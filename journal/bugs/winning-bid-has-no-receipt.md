# `bid receipt` wrote the replaced bid's receipt for a winning one

**Found by** an independent model tester of the command line and the client.

**How it showed.** The winning replacement's receipt was lost in a kill. By lot the command wrote the old bid's receipt, and by slot it had nothing.

**Cause.** It took the latest entry with a receipt, and never the stored proof of a row.

**Fix.** It takes the latest change, asks the cluster if that has no receipt, and writes the proof of its row as a `gavel-row-proof` file, which
`audit receipt` reads.

**Wrong turns.** The two kinds of file first shared a sealed interface. That gives them a type field in JSON, so no released receipt could be read.
The releases' fixtures showed it.

**Cost.** `bid receipt` by lot or reference needs a quorum, until the folder has the bid's row in the result.

**Test.** `LostReceiptTest`.
