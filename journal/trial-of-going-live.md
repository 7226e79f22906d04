# A trial of going live

A model that wrote none of it tried the exchange's keys, capacity changes, IEC documents and `exchange run` on 7d46a3fc. It used the installed tarball, the manual and four real validators,
and read the source only after a find. Three accounts bid, so this says nothing about size.

## What held

| tried | outcome |
| --- | --- |
| Keys with roles, a root of 2 of 3, and two signatures for payouts | Each order with a wrong role, a replaced or revoked key, or too few signatures was refused. Repeats acted once, also under another key. A draft lapsed when one of its signers was revoked. |
| Seven days of 60 s under two copies of `exchange run`, which were killed 94 times at random | No day was listed twice. One day had no file, one was postponed, one amended, one had a truncated file and then a whole one, one came as UTF-16, and one was cancelled. |
| Its metrics | A missing file, an unlisted day, an unheeded file and a failing step each showed. A winner with no EIC held up only the documents, until the register had it. |
| The real offered-capacity document, listed, amended with lots of 0 MW, and curtailed twice | Refunds equalled an independent calculation from the rows. |
| A confidential auction with a credit limit, equal ties, lots of 7 and 15 minutes, and the hour that repeats in October | Rows, winnings, the settlement and the audit agreed on each refund. |
| The seven settled auctions together | Awards less refunds equalled each account's `charged`, to the cent. A regulator's own chain of audits passed, with a `read` key. |
| Written documents | Every one that was checked passed ENTSO-E's schemas: over 45, among them acknowledgements of broken documents. |
| About 40 edited documents, and generated variants of how a bid document and a capacity document are saved | Each gave the clean file's result or a refusal that names the cause, but for the second find below. |
| A handover that two of the three root keys signed | Roles, the revocation, two signatures, references and balances carried over. The new roster's key could not credit. The audits of the handover and the next auction passed. |
| `bid preview` of a document with 10,008 points | 0.6 s from launch, in one run |

## Finds

| find | state |
| --- | --- |
| `amend` gave MW to a withdrawn lot, counted it as amended and exited with 0, though the lot stayed off sale. | Mended in the command, which counts only lots on sale and exits with 1. The order is still logged whole, so a capacity document that has the border still amends the rest. `CapacityCommandsTest` |
| Errors cut names at 40 characters, so another day's document was refused for the lot `…_202308...`, which hid the date. | Mended: they show 64, a name's limit. `CapacityCommandsTest` |
| The manual lacked `postpone --earlier`, and that awards gain columns if a curtailment comes before they are written. | Added. |
| An audit counts `Drop` orders that no command is named for, and a repeated credit as a second `Credit`. | The manual now says so. The report still cannot tell a repeat from an order that acted. |
| `run --once` passes over a file that is under 3 s old, and exits with 1 without a word. | Known issue. |
| A draft whose signer was revoked is refused as lacking a second signature. A late amendment's refusal mentions 4.0.0. | Both messages are mended. `ExchangeKeysCommandsTest`, `CapacityCommandsTest` |

## Not tried

Alerts in Prometheus, outages during these orders, `exchange run` across a handover, `change-key` with two signatures, xlsx files, and the standard day's size.
