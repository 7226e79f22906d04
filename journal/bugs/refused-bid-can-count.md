# A bid that the trader was told is refused could still count

Known from the work on [what a trader meant](../what-a-trader-meant.md), and shown without a liar by an independent model tester of the trader's library.

**How it showed.** A bid was refused for lack of funds. A validator kept a copy, and it went into a lane once the funds were there. Only the
next new bid on that lot took its place, so a second refused bid, or one with no later bid, could win.

**Cause.** The folder stored every refusal as a fact. But an entry has no expiry, and four reasons can pass: the funds, the account's
limit, and an unknown account or auction.

**Fix.** Only a reason that `isFinal()` makes a bid `refused`. With another it stays `unconfirmed`, and the reason is shown. All that
holds for a bid in doubt then holds for it: it keeps its deposit, is sent again, and is overridden by a replacement or a withdrawal.
The folder checks the funds before it sends, so this is rare.

Two other ways were weighed:

- The client could withdraw such a bid by itself and then call it refused. That does not work for a replacement, since no entry undoes
  a change and leaves the old bid its rank.
- Validators could promise never to vote for a refused entry. An honest lane that already has a copy would then never be certified.

`Bidding.send` and TypeScript's `place` at first went on calling these four reasons a refusal when they knew of no copy, which a liar can keep unknown.
They now give `Unknown`, with the reason as its `objection`. A new kind of fate was rejected, since every `switch` over fates would stop compiling, and
programs already treat `Unknown` as a bid that may count.

A refusal that an earlier release stored keeps its meaning, or the desk would send a bid that its trader had given up.

**Cost.** The command exits with 3 and not 1, and the bid holds its deposit in the folder until it is withdrawn.

A tester's script for a refused bid that came back with its file waited for the desk to say "Refused". It passes with that one step changed
to "No receipt yet".

**Test.** `AccountsTest.aBidThatValidatorsTurnAwayForFundsStaysInDoubtUntilItIsTakenOrWithdrawn`, `BiddingTest.aReasonThatCanPassIsNoRefusalAndNeedsAnHonestValidatorAmongItsAuthors`,
and "a lack of funds is no refusal" in `web/test/client.test.ts`.
