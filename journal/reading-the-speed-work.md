# A reading of the speed work

A model that wrote none of it read the changes from 3a8ab191 to 1c6612c9 against [the promises](../docs/promises.md). It looked for what six liars, a crash, a lost disk or an odd order could do.
This was a reading of the code, with tests only for the finds. "Held" means that it found no attack.

## Finds

| find | sequence | state |
| --- | --- | --- |
| A cancellation that was reported held could lose to the close, with no liar | In an outage key K cancels, K is revoked, and key L cancels again. Holders took K's order for L's, and stored nothing. After their restart the revocation ended K's order, and the close was logged. The other urgent orders had the same fault | mended. An attempt stands in for an order only if it has all of that order's keys. `StolenKeyTest` |
| Any granted key, even a reader's, could disarm a held cancellation | A liar adds that key's signature to the exchange's order, and gets its copy to the holders first. The key revokes itself. The order then kept out no cut, so a lying leader could log the close | mended. An order gives way only if it needs the revoked key. `StolenKeyTest` |
| One liar could pass off an old push as current, and keep a folder's bids out | It pushes a fresh extract and then an old one without its entries, which verifies again. The desk dated that by the fresh one. It also put back the admissions from before the listing or a change of key | mended in 1c6612c9. `RollLiarsTest` and `WatchingTest` |

The simulator's days passed before and after the first two, since none of its checks met these sequences. After the mend, 250 days from seed 910001 passed.

Three smaller things stay:

- Since the third mend, an order that changes every account's admissions makes every watcher ask for one extract. Its cost just before a close is not measured. Since 7b368201 a withdrawal of lots no longer does.
- A `market` or `accounts` key may drop any topic, and so can make another role's waiting order or draft lapse. That order is refused, and can be signed again. A revocation of the key cannot be dropped.
- The ledger bounds a curtailment's refunds only by each account's charge. So one `market` key can refund a whole auction, even under two signatures. Paying it out still takes two, and an audit works the refunds out again.

## What held

| part | attack | why it fails |
| --- | --- | --- |
| rolls | hide a receipted entry | a signer counts to its own tips whatever the caller names, and waits until it holds them. Keys keep their places in a cursor after a revocation |
| | an old frontier with a new nonce | the time and the tips are noted together, when the salt first comes |
| | a false time | Java and TypeScript both take the 7th latest vote. A delay makes it early, and never late |
| | a roll from before an order | the signer waits for the block that it is locked on |
| | stop rolls with forgeries | chains wait for no signature check, and both clients sift |
| | watch after a revocation | each push comes from the ledger anew |
| | see a rival | paths have only salted leaves |
| | let a checked command rest on a push | it asks with a nonce. The third find was a way round that |
| late bids | get 7 to sign a slot out that is in the cut | an honest one signs only with the whole cut checked. The statement names the auction and the shard, and signers are counted once |
| opening | false releases that open a blind | the value must match its logged key, so it is the same everywhere. Nothing verifies the kept releases later. A new case in `LiarsTest` sends bytes that are no points |
| | errors that cancel in a joint check | each key, and each equation of each combination, has its own secret weight |
| results | have a false one seconded | 11 senders include 5 honest ones, and the statement is rebuilt from the roots |
| awards | leave out a win, or read a rival's | the leaves cover every name, and the certificate must be of the account's shard. Confidential megawatts need the account's key |
| direct instructions | a date ahead, or further behind than the answer says | the carried time has passed on an honest clock, less a ninth. The receipt's clocks show one that was held back |
| standbys | call a bid refused that a standby then places | only a final reason gives `refused`, by 7 validators or a proof. Any other waits for the standby, and stays unconfirmed |
| the exchange's keys | replay a draft with other signatures | its subject leaves the signatures out, and names the date and content that they sign for this cluster |
| | postdate orders until all later ones are too old | a granted key's order gets no vote if it is over 60 s ahead |
| curtailments | refund past the charge, or twice | the sum for each account is held to the certified charge, and each order names how many came before |

One rule is weaker by design. In the last two minutes a direct instruction can be saved with a date 19 s early, and so lose to what another machine confirmed in that time. Promise 8 says so, and the answer gives the date. An account with a standby machine should read after it takes over.

Not read: the table of entries, the budgets for reads and dials, the IEC documents and the calendar. The verdicts on tests are in [changed tests](changed-tests.md#verdicts-on-the-speed-work).
