# `resend` reported a void withdrawal as done

**Found by** an independent model tester of the command line and the client.

**How it showed.** A restored folder's withdrawal got its receipt only through `Bids.resend`, read `withdrawn`, and was void. The same held for the
desk, and for a repeat of the old bid.

**Cause.** Only the command that sealed a change compared the folder afterwards.

**Fix.** A change is stored with the time it was given, and stays `unconfirmed` until it has both a receipt and a quorum's comparison that shows no
rival. Every path that finishes one calls `Changes.overrule`, which seals it again.

**Wrong turns.** Sealing again whenever there is a rival is worse than the bug: a backup that caught a rise in doubt would undo the trader's later
cut. Equal revisions do not tell the two cases apart, since one may never arrive. So the change is sealed again only if each rival's receipt is
stamped before it was given, by the validators' clocks.

**Cost.** The store is version 3, with two notes for each change, in the writes that there were already. A change whose rival has no receipt waits for
it.

**Test.** `OldCopyTest.resendingOverridesWhatTheOtherCopyDidBefore` and `OldCopyTest.soDoesGivingTheOldBidAgain` and
`OldCopyTest.aReceiptAloneConfirmsNoChange` and `OldCopyTest.butAChangeThatABackupCaughtInDoubtDoesNotUndoALaterOne`, and `TradersLifeTest`.
