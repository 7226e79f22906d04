# Trying the four jobs from the manual

This trial was made by a model that had written none of the product. It used the manual and `--help`, and read the code
only to mend what it found. The archive from `mvn verify` was unpacked outside the checkout. Four validators had separate
folders on one host, and later five. The host was shared, with a load average of 20 to 130 on 32 cores.

## What held

| job | tried | seen |
| --- | --- | --- |
| administrator | identities, roster, a wrong fingerprint, a ceremony with one member late | the late one was named, and all four wrote the same cluster file |
| | three restarts (one by SIGKILL), then a host's data and keys deleted and restored, all during bidding | every one of 750 bids sent meanwhile had a receipt, and the revealed set had exactly the 10,750 placed |
| | `doctor` with the process down, with peers down and with another's share; metrics; logs | each fault was named. Every metric in the manual and the alerts exists. The logs had nine kinds of line, none with a secret |
| | a ceremony that retired one organisation and added two; archive and unarchive | 40,003 balances were the same byte for byte, a credit given before the handover did not act again, and an old export passed |
| exchange | imports given twice, skipped and repeated local times, suspend, change of key, payout, cancel, postpone | as the manual says. Results and settlement both summed to 7510226.05 |
| trader | every slip, withdraw, replace, `bid again`, a file sent twice, and one killed with 10,000 bids unconfirmed | each bid was placed once |
| | 289 generated variants of five files, through `bid preview` and the three imports | no misreading was found, and each refusal named its cause |
| auditor | an entry changed, dropped and added; a true, a withdrawal's and a false receipt | each bid was named, and each verdict was right |
| library | the manual's example, in an outside Maven project | it placed a bid |

[Performance](../docs/performance.md) has the times.

## What got in the way

| found | cause | mended in |
| --- | --- | --- |
| With 10,000.00 in deposits and a payout waiting, the balance showed 1,000.00 held. The check of funds uses that figure | it was capped at the funds less the payout | fc00ed1 |
| Placing a withdrawn bid again exited with 0 and said that it "counts once", although nothing stood | the rule that makes a file safe to repeat was applied to one bid too | 94d9a2c |
| Traders' one-row files, joined with `cat`, were refused | the repeated header | d9fdb4a |
| A credit exited with 3 for want of a quorum, and was logged when the quorum returned | right, but unsaid: it invited a second credit under a new reference | 34fdbb1 |
| No rehearsal cancelled an auction or changed a key | only the simulator and in-process tests did | 3ced204 |
| That new rehearsal failed at once: a bid sent just after the listing was refused as of an unknown auction | 2q - n validators that had not yet applied the listing made a final refusal | e6fadf7 |
| Just after a receipt, the balance showed nothing held | validators count deposits after a background check. The client now takes the greater of their figure and its own receipts | 01c3fa6 |
| `--out results.xlsx` would write CSV, over the workbook just read if so named | | e1d1561 |

For the unknown auction, the rehearsal could have waited before bidding. That would have left the same race to every
user of the library, so the client now goes on trying for 2 s.

## Wrong guesses

- I expected `bid send --out` into a missing folder to fail after sending, and wrote a check. The folder is simply made,
  so the check went.
- One variant of the accounts file gave another result. The variant that had cleared a flat deposit ran before it, and this
  one, whose amounts were sound, set it again.
- My first test of the held figure assumed that a receipt means the deposit is counted. It passed once and then failed,
  which is how the lag was found. An older test assumed the same of `bid list`. Both now ask until the figure moves.

## Mended later

- A cache that `gavel prepare` wrote under `GAVEL_JAVA_OPTS=-Xmx2g` did not help without that option: one bid took 1.6 to
  2.1 s. On a large machine the default heap is too big for compressed pointers, so the launcher now fixes their size.
- A log of class loading showed the main thread in picocli for about half of one bid. picocli's classes are read from the jar
  in spite of the cache, and neither turning off class linking nor turning off verification changed that. So it now describes only the
  command that was named, while other threads load the event loops and the curve's tables. Timed alternately, 21 bids each, at a load
  average of 150 to 175, the median fell from 1.38 to 1.24 s. That machine was too busy to say whether one bid is now under a second.
- After a handover, `account show` with the old cluster file gave the old balance and no warning. It now names the successor.
- `bid list` took 7.5 s for 20,000 bids just after settlement, with no progress bar. It has one, and is no faster.
- Prometheus 2.42 scraped four validators with the manual's certificates, and the right two alerts fired when one was stopped.
  All eight rules pass `promtool test rules`. `systemd-analyze verify` (systemd 252) passes the unit, and by `strace` a starting
  validator writes files only in its data folder and `/tmp`, as the unit requires.

## Left as it is

- Not tried: separate hosts, 21 organisations, several shards by hand, the unit under a running systemd,
  `doctor` with a skewed clock or another release, and the `LOST` verdict.
