# The desk's page kept old funds, and opened failures with success

**Found by** a model tester in a browser. The lost warning was first found by reading.

| how it showed | cause | fix |
| --- | --- | --- |
| The free funds were wrong for 65 s after a command raised the exposure. | Only the page's own instructions had the funds read again. | Any change in the deposits or the exposure of any open auction does, whoever made it. |
| "Withdrawn in late, with a verified receipt: 0 of 1 bid", and that bid won. | One sentence served every outcome. | Only a confirmed outcome opens so. Any other opens with what is missing, and its lots. |
| A key press cleared "That book will never count". | A failed sending was kept with the preview, which an edit cancels. | It stays with its instruction until it is dismissed, or a later one is sent. |
| An outage gave eight notices, and one was "Connection refused". | Each read reported its own failure. | The outage is told once, and so is what waits. |
| The board's search for "sold" found the unsold lots. | A state was searched like a name, and a sold lot had its winner in place of one. | A state is matched from the start of a word. |

**Tests.** `desk-megawatts.test.ts`, `unconfirmed.test.ts`, `desk.test.ts` and `browser.test.ts`.
