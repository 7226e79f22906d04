# Which offer is the newest

Several bugs of 6.0.0 sold what the exchange had not offered, each with exit code 0. In each, a command met a file that said too little, and guessed.

| guess | what it sold |
| --- | --- |
| no column of reserves means 0 | lots for nothing |
| a postponed document with no terms has none | the same |
| an unknown element is harmless | a cancelled offer |
| any MW but the listed ones are newer than an amendment | MW that were gone |
| any MW that were ever listed are an old file | the same, with no alert |
| a name's own deliveries are no resale | one hour twice |

## The rule

Nothing is inferred. A file says it, a revision number tells the order, or the command stops and the calendar alerts.

## Options

| question | chosen | lost |
| --- | --- | --- |
| a postponement whose file differs from changed MW | stop until told `--keep-amendments` or `--relist` | Always keeping the amendment sells MW that a newer file has cut. Stopping with no option makes staff edit 2,000 rows minutes before a close. |
| a document with no `--terms` | `list` takes it and counts the lots with no reserve, and `postpone` stops | Refusing both is simpler, and breaks the manual's own example for a market with no reserves. |
| where revisions of capacity live | beside the key | The ledger would serve every machine, but needs a field in four orders. That case stays open. Beside the file fails when files arrive in several folders. |
| the contract's type | a field of `Product` | Refusing types that the span does not imply would bar intraday auctions. An option for `documents` would let the two sides disagree. |

Nothing here is on a bid's path, and none of it was timed. A postponement now reads every listing of its name, and those of the last 62 days.

## Wrong guesses

- The first version noted a revision only once its document had been accepted. A tester then sold revision 1 after a cancelling revision 2 had been refused. A revision is now noted before anything can refuse it, by the calendar too.
- It also checked the check character in `account eic`. That refused the example in 6.0.0's manual, so it was taken out.
- A bid document's revision was compared once, after the wait for a quorum, so two waiting commands could wake in the wrong order. It is now noted as the file is read.
