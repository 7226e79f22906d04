package gavel.client.former;

import gavel.client.former.BidStore.Sealed;
import gavel.client.trader.Wish;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.Money;
import gavel.protocol.bid.Change;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Sealer;
import gavel.wire.Digest;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;

/** Turns the steps of a plan into entries. It stores nothing, and needs no lock. */
record Sealing(Sealer sealer, Digest auction, int shard) {
    private static final int SEALED_TOGETHER = 64;
    private static final int PRACTICE_RUNS = 16;
    private static final SecureRandom RANDOM = new SecureRandom();

    sealed interface Step {
        /** Empty for a withdrawal. */
        Optional<Money> amount();

        Money deposit();
    }

    /** An entry that the store has already. */
    sealed interface Stored extends Step {
        Sealed entry();

        @Override
        default Optional<Money> amount() {
            return Optional.of(entry().wish().amount()).filter(_ -> !entry().isWithdrawal());
        }

        @Override
        default Money deposit() {
            return entry().deposit();
        }
    }

    record Repeat(Sealed entry) implements Stored {}

    /** A change that the trader asked for after this one, and that was stored first. It takes this one's place. */
    record Overtaken(Sealed entry) implements Stored {}

    /** A bid, which takes the place of another if it has a {@code change}. */
    record Bid(Wish wish, int lot, Money deposit, Optional<Change> change) implements Step {
        @Override
        public Optional<Money> amount() {
            return Optional.of(wish.amount());
        }
    }

    record Withdrawal(Sealed bid, Change change) implements Step {
        @Override
        public Optional<Money> amount() {
            return Optional.empty();
        }

        @Override
        public Money deposit() {
            return Money.ZERO;
        }
    }

    /** Says anew that a bid with a receipt is to stand, which keeps its rank. */
    record Affirmation(Sealed bid, Change change) implements Step {
        @Override
        public Optional<Money> amount() {
            return Optional.of(bid.wish().amount());
        }

        @Override
        public Money deposit() {
            return bid.deposit();
        }
    }

    /** Seals bids that nobody sees, under a key that nobody has. A new JVM seals its first ones many times more slowly. */
    static void practise(Cluster cluster) {
        Sealer.Bidder nobody = new Sealer.Bidder(SigningKey.generate(RANDOM), 0);
        List<Sealer.Draft> drafts = Collections.nCopies(
                SEALED_TOGETHER, new Sealer.Draft(nobody, 0, Money.ZERO, Money.ZERO, Optional.empty()));
        for (int i = 0; i < PRACTICE_RUNS; i++) {
            var _ = new Sealer(cluster, Digest.ZERO).bids(drafts, RANDOM);
        }
    }

    /** One for each step. It works on every processor. */
    List<Sealed> entries(SigningKey key, List<Step> steps) {
        Sealer.Bidder bidder = new Sealer.Bidder(key, shard);
        return steps.stream().gather(Gatherers.windowFixed(SEALED_TOGETHER)).toList().parallelStream()
                .flatMap(run -> entries(bidder, run).stream())
                .toList();
    }

    private List<Sealed> entries(Sealer.Bidder bidder, List<Step> steps) {
        List<Sealer.Draft> drafts = new ArrayList<>();
        for (Step step : steps) {
            if (step instanceof Bid bid) {
                drafts.add(new Sealer.Draft(bidder, bid.lot(), bid.wish().amount(), bid.deposit(), bid.change()));
            }
        }
        Entries bids = drafts.isEmpty() ? Entries.NONE : sealer.bids(drafts, RANDOM);
        List<Sealed> entries = new ArrayList<>();
        int next = 0;
        for (Step step : steps) {
            entries.add(
                    switch (step) {
                        case Stored stored -> stored.entry();
                        case Bid bid -> sealed(bids.only(next++), bid.wish());
                        case Affirmation(Sealed bid, Change change) ->
                            sealed(
                                    sealer.affirmation(bidder, bid.entry().lot(0), bid.slot(), bid.deposit(), change),
                                    bid.wish());
                        case Withdrawal(Sealed bid, Change change) ->
                            sealed(sealer.withdrawal(bidder, bid.entry().lot(0), change), bid.wish());
                    });
        }
        return entries;
    }

    private Sealed sealed(Entries entry, Wish wish) {
        return new Sealed(entry.slot(auction, shard, 0), entry, wish);
    }
}
