package gavel.rehearsal.years;

import static gavel.rehearsal.years.Years.requireSame;

import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Exchange;
import gavel.client.Fate;
import gavel.client.Times;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.Balance;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.tally.Offer;
import gavel.wire.Digest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A day on which an account's key is changed, and the auction is cancelled and listed again. Every bid puts down all the
 * funds, so the last is taken only if the cancellation freed them.
 */
final class Postponement {
    static final int ROWS = 1;

    private static final String NAME = "postponed";
    private static final String REASON = "Grid fault";
    private static final Money FUNDS = new Money(1000);
    private static final Money PRICE = new Money(300);
    private static final Duration BIDDING = Duration.ofSeconds(8);

    private final SecureRandom random = new SecureRandom();
    private final SigningKey oldKey = SigningKey.generate(random);
    private final SigningKey newKey = SigningKey.generate(random);
    private final Client client;
    private final SigningKey exchangeKey;
    private final Exchange exchange;
    private final String account;

    private Postponement(Client client, SigningKey exchangeKey, String account) {
        this.client = client;
        this.exchangeKey = exchangeKey;
        this.exchange = client.exchange(exchangeKey);
        this.account = account;
    }

    /** Returns the second auction, once it has settled. */
    static Digest hold(Client client, SigningKey exchangeKey, Consumer<String> note) {
        // A bid that missed its receipt may have won, so each attempt has an account of its own.
        return BiddingWindow.widenUntilMet(
                NAME,
                BIDDING,
                note,
                window -> new Postponement(client, exchangeKey, NAME + "-" + window.attempt()).hold(window));
    }

    private Optional<Digest> hold(BiddingWindow window) {
        order(new Instruction.Enrol(
                List.of(new Instruction.Enrolment(account, oldKey.verifyingKey(), Optional.empty()))));
        order(new Instruction.Credit(account, List.of(new Instruction.Transfer(account, FUNDS))));
        changeKeyAndCancel(list(Times.nowNs() + Duration.ofHours(1).toNanos()));

        BiddingWindow last = window.fromNow();
        Listing again = list(last.closeNs());
        Digest auction = again.id(client.cluster());
        boolean met = meets(last, bid(again, oldKey), new Fate.Unknown(Reason.UNKNOWN_ACCOUNT)::equals, "the old key")
                && meets(last, bid(again, newKey), fate -> fate.rank().isPresent(), "the new key");
        client.reader().end(auction).join();
        if (!met) {
            return Optional.empty();
        }
        requireSame(
                Optional.of(PRICE),
                client.reader().lot(auction, 0).join().result().winner().map(Offer::amount),
                "the price after the postponement");
        requireSame(FUNDS.minus(PRICE), freeAfter(auction), "the funds after the postponement");
        return Optional.of(auction);
    }

    private static boolean meets(BiddingWindow window, Fate fate, Predicate<Fate> expected, String who) {
        if (!expected.test(fate) && !window.missedBy(fate)) {
            throw new IllegalStateException("%s in a later auction: %s".formatted(who, fate));
        }
        return expected.test(fate);
    }

    private void changeKeyAndCancel(Listing listing) {
        Digest auction = listing.id(client.cluster());
        order(new Instruction.ChangeKey(account, newKey.verifyingKey()));
        requireSame(new Fate.Unknown(Reason.UNKNOWN_ACCOUNT), bid(listing, newKey), "the new key in a listed auction");
        requireSame(true, bid(listing, oldKey).rank().isPresent(), "a receipt for the old key in a listed auction");
        order(new Instruction.Cancel(auction, REASON));
        requireSame(Optional.of(REASON), client.reader().end(auction).join().reason(), "the public reason");
        requireSame(FUNDS, freeAfter(auction), "the funds after the cancellation");
    }

    private Listing list(long closeNs) {
        Listing listing = new Listing(NAME, closeNs, List.of(Listing.Lot.named("lot")));
        Trading.accept(exchange.list(listing, List.of(Money.ZERO)));
        return listing;
    }

    private Fate bid(Listing listing, SigningKey key) {
        int shard = client.cluster().shardOf(account);
        Bidding bidding = client.bidding(listing.id(client.cluster()), listing.closeNs(), shard);
        Sealer.Draft draft = new Sealer.Draft(new Sealer.Bidder(key, shard), 0, PRICE, FUNDS, Optional.empty());
        return bidding.send(bidding.sealer().bids(List.of(draft), random))
                .getFirst()
                .join();
    }

    private Money freeAfter(Digest auction) {
        return client.reader().balances(exchangeKey, Optional.of(auction)).join().stream()
                .filter(balance -> balance.account().equals(account))
                .map(Balance::free)
                .findFirst()
                .orElseThrow();
    }

    private void order(Instruction instruction) {
        Trading.accept(exchange.order(instruction));
    }
}
