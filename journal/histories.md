# A trader's histories, and its options

## The problem

The trader of 3.0.0 had 169 tests in 18 classes, most of them one history each. They reached into its store: they deleted
files, forged refusals and read revisions. None would compile against the trader on lines, and most ended with the test's own
reading of the validators' entries, which was a second copy of the rules. Each ran from one kind of folder, although the faults
were nearly all about which folder was used.

## What was chosen

A history is now a [transcript](../cli/src/test/histories/README.md) of commands, played from the same folder, a backup and a bare
key. It knows nothing of the store. A late entry is one that the test took off the wire, and a lost receipt is a late entry that
arrives at once. Each history ends at a real close, with the published rows and the exchange's books, and both machines' lists must agree.

| option | why not |
| --- | --- |
| one cluster for all | at most 8 auctions may be unsettled, and a close moves the clocks for everybody |
| a close that comes by itself | 12 to 25 s a history. The old tests spent over a third of their time so, and few of them reached a close |
| a cluster for each of the three plays | starting one takes 1.2 s, against 0.15 s for a command and 0.3 s for a result |

So each history has its own cluster, and its three plays take each step in turn, with an account and an auction each.

| | tests | lines | seconds on four cores |
| --- | --- | --- | --- |
| 3.0.0 | 169, from one folder each | 3,915 of Java | 286 |
| now | 91 histories from three folders each, and 25 other tests | 1,800 of Java and 904 of transcript | 208 |

The first run found five faults in the new library. A command that was held up overrode a later one from the same folder. Twin rows with different deposits
were refused in the other order. A suspended account's bid was listed as acknowledged, and so was one on the word of validators that heard no
quorum. A row that was named twice was said to name no bid.

With every revision given one fixed date, so that it only counts on from what its folder has seen, 14 of the 21 histories in
`late-entries.txt` fail, and so do all three lives.

The model of a trader's life no longer reads entries. For each lot it keeps the last instruction that was confirmed and those
given since, and only one of those may be listed or charged. It knows nothing of lines, so it cannot share a mistake with the library.

## A wider life

That model had one bid on each lot and only planned changes of key, and it passed while testers found some twenty wrong answers by hand. Most of them
needed a revocation, a further bid, a reference, or the gap between a cancellation and the new listing. A life now has all four, and a thief. It
has four bids and no more, so that a few dozen steps bring several of these together on one.

| library | lives | failed | what they showed |
| --- | --- | --- | --- |
| with void entries that waited like a cancelled listing's | 76 of 40 or 50 steps | 10 | a crash on a repeat after a postponement and a revocation (3), a further row that stood twice, and a listing that was in its lineage twice. The other five were the model's own mistakes |
| with [one rule for each root](trader-on-lines.md#what-testers-found-by-root) | 180 of 50 or 60 steps | 1 | after a planned change of key and a postponement, a file that is sent with `--allow unread` doubles its further row |

The last is what that slip warns of, so a life no longer allows it after a planned change. The doubled listing showed only as a waiting bid that was called `replaced`, beside another
failure. Its cause was in ordinary use: an open auction moves in the cluster's list, and the folder forgot it.

The model's mistakes were mostly about repeats. An acknowledged row of a file is no confirmation, since a repeat overrides nothing that is on its way.

A life does not include a running program. Its changes without a read are a known remainder, and the model would have to excuse them.

## Where the old tests went

| old class | now |
| --- | --- |
| `HeldChangeTest`, `LastInstructionTest`, `ComebackTest`, `LostReceiptTest` | `late-entries.txt`; previews and held-up commands in `RunningProgramTest` |
| `OldCopyTest`, `ReturningCopyTest`, `WrongClockTest` | `outages.txt` and `late-entries.txt`; keys in `keys.txt`; deposits in `funds.txt` |
| `RepeatedBidsTest`, `ChangesFromFileTest`, `RestoredFolderTest` | `repeats.txt`; threads in `RunningProgramTest` |
| `OutdatedDepositTest`, and the unsent bids of `AccountsTest` | `funds.txt` |
| `CarryOverTest` | `postponements.txt` |
| `LongLivedBidsTest` | `RunningProgramTest` |
| `TraderFolderTest`, and the folders that cannot be written | `TraderFolderTest`, on the new folder |

Five tests were expected to fail. Four now pass: a first bid that arrives late, a price that is lowered while no validator answers,
a rise that may be unfunded, and a deposit just put down in another auction. The fifth was a backup that placed a withdrawn bid again after a
handover. That history can no longer be told, since a successor refuses the auction's name.

| dropped | why |
| --- | --- |
| `OutrankedCopyTest`, and the cases about sealing a change again above another's | a revision no longer comes from the machine's clock, and a resend never makes one |
| the cases with counted changes or chains of replacements | validators refuse those entries |
| the cases that forged a final refusal for funds, or for a bad proof | validators give neither for a sound entry. A bid that is turned away for funds is in `funds.txt` |
| "this folder is an old copy", in any form | no folder is: the same steps now succeed |
| `bid again --from`, and a bid that an earlier postponement left behind | all the listings of a name are one set of lines |
| the cases of a successor's auction with its predecessor's name | it cannot be listed |

Some histories end otherwise than they did.

- A change that is stored without a read, and then only resent, used to override an earlier change from another machine. It now loses
  to one that its folder had not seen, and the list says so. Giving the command again makes it stand.
- A bid that is placed after a withdrawal takes the same line. So an old copy that replaces by lot changes that bid, and is not refused.
- The morning's file, sent after a postponement, used to be refused. It now places the rows that are still the last word, and names those that were replaced.

## `--force`

It used to allow a price outside the range, a deposit equal to the amount, a bid from an old copy, a bid with no quorum and
a postponement that could not be checked. A trader who needed the first lost the others' protection. Now each slip has a name for `--allow`.

| a bare `--force` | |
| --- | --- |
| is removed | breaks every script that bids outside a range, in the last seconds |
| allows the range alone | breaks those that publish their amount on purpose, which the manual described |
| allows the range and the deposit | chosen. Both are about the figures in the row, which the trader can see. It allows nothing that depends on the cluster or on another machine |
