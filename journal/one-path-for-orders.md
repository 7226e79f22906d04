# One path for the exchange's orders

## The problem

An order reached the log by two paths. The direct command checked, signed and answered, and `exchange send` only posted a file. Five bugs came from what the second path lacked, and two of them stranded every balance.

## The path

| option | verdict |
| --- | --- |
| Add the missing checks to `send` | Rejected. Each later check would be missing again. |
| Keep the command line in the draft, and run it again | Rejected. It needs the drafter's files, and the signers do not sign those. |
| One method for each kind of instruction, which is told how the order gets its signatures | Chosen. `Giving` signs, drafts or sends at the one point where they differ. |

The same bytes get their first outcome for ever, so the outcome alone cannot give the direct command's answer. `send` asks before whether the order is decided, and afterwards whether a later one on its topic has taken effect.
That goes by the order's subject, which strangers do not know, so it needs no key. A drop counts as such a later order, which errs towards exit code 1.

## A draft's height

| option | verdict |
| --- | --- |
| Show it | Not enough. An offline signer cannot tell 40 from 140. |
| The ledger refuses a height above its own | Not enough. The drafter waits until the log has grown. |
| The draft carries the latest block's commit | Rejected. A commit can name an account, so it takes a pass, and a root that is all offline has no key with which to draft its first grant. |
| Validators sign their height, and the draft carries 7 signatures | Chosen. Each signs once for each height. |

Letting a draft without a proof be signed, for the sake of those from 6.0.0, would let a drafter strip it. So `send` adds the proof to such a draft, which is sound because only a height in the future does harm.

## Who reads the final state

A pass that several keys sign would have needed the root's holders twice. Taking `Inherit` from anyone would have opened the next cluster's port to strangers' pages.
The next roster's key has to see the pages in order to sign them, so letting it read them gives nothing away. That leaves the loss of this key, so `send` does not end a log without it.

## One intent, one order

The first plan was to send the same bytes until they are decided, always. That is wrong with a quorum: after a suspension, a readmission elsewhere and a repeat, the old bytes still answer "barred".
So bytes are kept only while there is no quorum, which is when places are scarce, and the answer always comes from an order that was signed at the exact height.

The note of a bar's first attempt was to go too, and has to stay. An attempt that reaches no validator has no date that it could sign.
On another machine its repeat is the same in every byte as a new suspension. Failing all suspensions that follow a close would make exit code 1 useless.
