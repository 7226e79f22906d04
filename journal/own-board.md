# A reader serves the board itself

## The problem

A validator's board took that validator's word for each auction's name, close and stage. It could show an open auction as cancelled, or
give it a later close, to everyone who looked there.

## Options

| option | why not, or why |
| --- | --- |
| The page asks other validators | each has a self-signed certificate that a browser refuses, and the liar still serves the script |
| Proofs for every stage | "open" is the absence of an order, which no certificate shows, and the liar serves the keys too |
| A local relay to one validator at a time | the page would verify results, but a liar would still give the stage and could make pages fail |
| **`gavel board`, which answers the page's questions through the Java client** | the script and keys are the reader's own, and what has no proof takes 2q - n validators |

The local server answers at the same addresses as a validator, so there is one page. It tells the two apart by the validator's number in the status,
which is 0 from the local server.

A validator's page now checks what it can. It shows nothing of an auction until the name, the close and the number of lots match the listing that
the id hashes. That costs a link to one lot the download of the whole listing. Beside the stage it says whose word that is.

**Tests.** `BoardRoutesTest`, and the board's tests in `web/test/browser.test.ts`.
