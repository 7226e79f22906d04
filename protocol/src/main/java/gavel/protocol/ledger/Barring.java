package gavel.protocol.ledger;

import gavel.crypto.sign.VerifyingKey;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Judges one suspension or revocation: which unsettled auctions it reaches, and what it voids there. */
final class Barring {
    private final Auctions auctions;
    private final Accounts accounts;
    private final long issuedNs;

    Barring(Auctions auctions, Accounts accounts, long issuedNs) {
        this.auctions = auctions;
        this.accounts = accounts;
        this.issuedNs = issuedNs;
    }

    /** @param later what it does to the auctions that are listed from now on */
    Ruling suspend(String name, Ruling later) {
        return bar(name, Optional.empty(), AuctionKeys::suspended, false, later);
    }

    /** @param later what it does to the auctions that are listed from now on */
    Ruling revoke(String name, VerifyingKey replacement, Ruling later) {
        List<VerifyingKey> earlier = accounts.named(name).orElseThrow().keys().stream()
                .filter(key -> !key.equals(replacement))
                .toList();
        RefusedException.unless(!earlier.isEmpty(), Refusal.NOTHING_TO_REVOKE, name);
        boolean revokesKey = !earlier.stream().allMatch(accounts::isRevoked);
        return bar(name, Optional.of(replacement), keys -> keys.key().equals(replacement), revokesKey, later);
    }

    private Ruling bar(
            String name,
            Optional<VerifyingKey> replacement,
            Predicate<AuctionKeys> isInForce,
            boolean revokesKey,
            Ruling later) {
        int account = accounts.number(name).orElseThrow();
        List<Digest> voided = new ArrayList<>();
        List<Digest> reached = new ArrayList<>();
        List<Digest> missed = new ArrayList<>();
        for (Auction auction : auctions.unsettled()) {
            AuctionKeys keys = auction.bidders().keys(account);
            if (isInForce.test(keys)) {
                reached.add(auction.id());
            } else if (auctions.isInTime(auction, issuedNs)) {
                reached.add(auction.id());
                voided.add(auction.id());
            } else {
                (keys.suspended() || NoKey.is(keys.key()) ? reached : missed).add(auction.id());
            }
        }
        boolean addsBar = revokesKey || !voided.isEmpty();
        Outcome outcome = new Outcome.Barred(!addsBar && later.outcome().isRepeat(), reached, missed);
        Ruling ruling = new Ruling(outcome, later.effect());
        return addsBar ? ruling.and(() -> accounts.bars().add(new Bar(account, replacement, voided))) : ruling;
    }
}
