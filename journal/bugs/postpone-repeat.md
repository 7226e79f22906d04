# A repeated `postpone` cancelled or revived an auction

**Found by** independent model testers of the ledger and of the log, with two triggers.

**How it showed.** With a close such as `+1h`, the very same command cancelled the auction that it had listed, with its acknowledged bids,
if the auction before had been cancelled for another reason. After a further `postpone` or `cancel`, it cancelled the present auction or listed a called-off one again.

**Cause.** A repeat was known only by the reason of the cancellation just before the latest auction, and only while that auction was open. The
postponement of an auction that was cancelled already leaves its reason nowhere in the ledger.

**Fix.** The command looks at every auction of that name that took a cancelled one's place and has these lots. Each listing leaves a note beside
its salt, with the reason and a keyed digest of the reserves. A note can only show that the command is new. Where there is none, the command is refused,
so a second machine or a lost folder is safe. It also no longer prints "Cancelled" when it cancelled nothing.

Refusing to postpone a cancelled auction would have been simpler, but breaks a use that works. Recording further reasons in the ledger would have
needed new state and a new route.

**The first fix left a gap,** which another independent model tester showed. With a salt but no note, the command sealed its reserves again and took other ciphertexts for a correction.
But the salt may be of an attempt that never arrived, which another machine finished with its own. The repeat then cancelled that auction with its bids. Now only a note counts,
and `Exchange.mayHaveReserves` is gone. `aRepeatLeavesAloneWhatAnotherMachineFinished` shows it.

**The command's own advice defeated the fix,** as a third tester showed. In an outage it said to repeat it with its close as a date. A date skips the look for earlier postponements,
and each attempt named another, so the advised command cancelled what the first attempt had listed. `postpone` now advises the same command, which `LostQuorumTest` checks.
It also no longer says that an auction which has ended may still close.

**Cost.** Without the notes, a second postponement of the same lots needs a close with a date. So does one with the lots, reserves and reason of
any earlier postponement of that name.

**Tests.** `PostponeTest`: `theRepeatOfOneThatFollowedACancellationLeavesTheNewAuctionAloneFromAnyFolder` and `aRepeatAfterFurtherOrdersNeitherCancelsNorRevives`.
The last step of `aRepeatWithACloseFromNowLeavesTheNewAuctionAlone` expected the revival itself. It now expects a refusal, and that a correction of the reserves
that was cut short still finishes. The scripts `ledger-postpone-repeat-cancels-bids` and `log-postpone-repeat-after-later-order` pass unchanged.

## One that had failed hit a later auction of the same name

An independent model tester of the operator's tools postponed in a full outage, and was told to repeat the command. The auction was held, and the next was listed under its name. The repeat cancelled that one with its bid.
Only a postponement that had listed something was looked for, whereas `cancel` already looked for any earlier meaning.

`postpone` now needs `--id` if an earlier auction of the name was held, or was cancelled for this reason and followed by a listing that was not that postponement's.
`oneThatCameTooLateLeavesTheNextAuctionOfThatNameAlone` and the case after it show both.

**Cost.** An exchange that uses a name again must give the id to postpone, as it had to for `cancel`.

## One command cancelled two auctions

The same tester's `postpone`, with a date, got only as far as its cancellation. Another with the same reason and another date listed the new auction. The first one's repeat then cancelled that too, with its bid.

Before it cancels, the command now notes which auction it means, under a keyed digest of its words. A repeat that finds another auction needs `--id`. That costs one small file.
`oneThatAnotherPostponementOvertookDoesNotCancelTwice` shows it.

**What stays open.** Without that note, as in another folder, the ledger and the command are exactly those of one whole postponement and then a second with a date. 2.0.0's manual tells the exchange to postpone again in just that way,
so it must go through. A cancellation that carried the digest into the ledger would narrow this, and was not built. It would not end it, since the first attempt may reach no validator. `norFromAnotherFolder` is expected to fail.

## A refusal for want of `--id` left the first attempt alive

Another independent model tester postponed a second time with no quorum, with the first one's reason and one more lot. Its repeat from a folder without notes exited with 2 and asked for `--id`.
When the quorum returned, the first attempt cancelled the auction. That verdict depends on the folder, so an earlier attempt can have passed it, but it did not end earlier attempts as the other refusals do.
Now it does, and so does the refusal that rests on the note of a command's aim. `andOneThatNeedsItsIdOnlyInThatFolder` shows the first.

**Cost.** These refusals take two orders, and exit with 3 if there is no quorum. Like the others, they also end any other cancellation of that auction that is still on its way.
