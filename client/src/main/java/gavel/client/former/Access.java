package gavel.client.former;

import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Money;
import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Balance;
import gavel.wire.Digest;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/**
 * What the cluster lets one account do in an open auction.
 *
 * @param endedAuctions those with bids in the folder that hold no deposits any more
 * @param elsewhere present if validators say that more is held than the folder can account for
 * @param finds {@link Trader#finds} when that was worked out
 */
record Access(
        SigningKey key,
        Terms terms,
        Money funds,
        AccountInfo account,
        Set<Digest> endedAuctions,
        Optional<Elsewhere> elsewhere,
        long finds) {
    /**
     * What other copies of the folder hold.
     *
     * @param totalCents with the folder's own deposits
     * @param cents without them
     * @param foundCents of the entries that the folder had found by then. Those found later may be part of {@code cents}
     */
    record Elsewhere(long totalCents, long cents, long foundCents) {
        long heldCents(long ownNowCents, long foundNowCents) {
            return Math.max(totalCents, ownNowCents + Math.max(0, cents - (foundNowCents - foundCents)));
        }
    }

    /** Throws, with the reason, if the account cannot bid. */
    static Access ask(Trader trader, AuctionStage stage, CompletableFuture<Terms> terms) {
        AuctionInfo auction = stage.lastHeard();
        // Read first, so that an auction which is listed and bid in meanwhile is not taken for an ended one.
        Set<Digest> ended = new HashSet<>(trader.folder().auctions());
        AccountInfo account = trader.account();
        long foundCents = sum(trader, account, trader::foundCents);
        long finds = trader.finds();
        long ownCents = sum(trader, account, trader::heldCents);
        if (account.balance().held().cents() > ownCents) {
            // They may have yet to count a withdrawal.
            account = trader.countedAccount();
            ownCents = Math.max(ownCents, sum(trader, account, trader::heldCents));
        }
        Balance balance = account.balance();
        account.admissions().forEach(unsettled -> ended.remove(unsettled.auction()));
        AccountInfo.Admission admission = account.admission(auction.id()).orElseThrow(() -> {
            // Nobody is admitted to an auction that has ended.
            AuctionStage.requireOpen(stage.update());
            return new ClusterException(
                    true,
                    trader.name() + " is not admitted to " + auction.name()
                            + (balance.suspended() ? ": it is suspended" : ""));
        });
        SigningKey key = trader.folder().keys().stream()
                .filter(own -> own.verifyingKey().equals(admission.key()))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(auction.name() + " takes the key " + admission.key()
                        + ", which is not in the account's folder"));
        long heldCents = balance.held().cents();
        Optional<Elsewhere> elsewhere = Optional.of(new Elsewhere(heldCents, heldCents - ownCents, foundCents))
                .filter(others -> others.cents() > 0);
        return new Access(key, Futures.await(terms), admission.funds(), account, ended, elsewhere, finds);
    }

    private static long sum(Trader trader, AccountInfo account, ToLongFunction<Digest> centsIn) {
        return account.balance().held().cents() == 0
                ? 0
                : account.admissions().stream()
                        .map(AccountInfo.Admission::auction)
                        .filter(trader.folder().auctions()::contains)
                        .mapToLong(centsIn)
                        .sum();
    }

    /**
     * A charge here also comes out of the funds for the deposits in other auctions, which are less if a payout waits before
     * them. Hold the folder's lock until what spends this is stored, or two commands at once could each spend it.
     */
    long freeCents(Trader trader, BidStore locked) {
        // Validators count deposits in the background, so in a rush the folder is ahead of them.
        long ownCents = 0;
        long leastFundsCents = funds.cents();
        for (Digest auction : trader.auctionsUnderLock(locked)) {
            long cents = endedAuctions.contains(auction) ? 0 : trader.heldCents(auction);
            if (cents > 0) {
                ownCents += cents;
                // One that was listed since this was asked has unknown funds. The lack has it asked again.
                Money theirs = account.admission(auction)
                        .map(AccountInfo.Admission::funds)
                        .orElse(Money.ZERO);
                leastFundsCents = Math.min(leastFundsCents, theirs.cents());
            }
        }
        return leastFundsCents
                - (elsewhere.isEmpty()
                        ? ownCents
                        : elsewhere.get().heldCents(ownCents, sum(trader, account, trader::foundCents)));
    }
}
