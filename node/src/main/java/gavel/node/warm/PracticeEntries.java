package gavel.node.warm;

import gavel.client.clock.Times;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Prepared;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.market.Collateral;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/** Makes up one practice auction's entries, with ties, changes, withdrawals, books, forgeries and false links among them. */
final class PracticeEntries {
    static final int DEPOSIT_CENTS = 1_000;
    static final int MOST_MW = 4;

    private static final int SEALED_TOGETHER = 256;
    private static final int BUSY_LOTS = 10;

    private final Listing listing;
    private final Sealer sealer;
    private final SecureRandom secure = new SecureRandom();
    private final Random dice = new Random();
    private long lines;

    PracticeEntries(Cluster cluster, Listing listing) {
        this.listing = listing;
        this.sealer = new Sealer(cluster, listing.id(cluster));
    }

    List<Prepared> prepare(List<Sealer.Bidder> from) {
        List<Sealer.Value> values = new ArrayList<>();
        while (values.size() < SEALED_TOGETHER) {
            values.add(
                    values.isEmpty() || dice.nextInt(8) > 0
                            ? newBid(from.get(dice.nextInt(from.size())), Revision.at(Times.nowNs()))
                            : change(values.get(dice.nextInt(values.size()))));
        }
        return sealer.prepare(values, false, secure);
    }

    Sealer.SealedSet book(Sealer.Bidder bidder) {
        Revision revision = Revision.at(Times.nowNs());
        return sealer.sealBook(
                Stream.generate(() -> newBid(bidder, revision))
                        .limit(1 + dice.nextInt(SEALED_TOGETHER))
                        .toList(),
                false,
                secure);
    }

    /** Signs them. One is then forged, and one that has a link has a false one. */
    Entries spoil(List<Prepared> prepared, List<Sealer.Bidder> from) {
        Entries sound = Prepared.signed(prepared);
        byte[] bytes = sound.bytes().clone();
        int linking = dice.nextInt(sound.count());
        from.stream()
                .filter(bidder ->
                        sound.hasLink(linking) && bidder.key().verifyingKey().equals(sound.key(linking)))
                .findAny()
                .ifPresent(bidder -> {
                    byte[] entry = sound.only(linking).bytes().clone();
                    entry[Entries.SIGNATURE_AT - 1] ^= 1;
                    System.arraycopy(
                            sealer.sign(entry, List.of(bidder)).bytes(),
                            0,
                            bytes,
                            linking * Entries.SIZE,
                            Entries.SIZE);
                });
        int forged = dice.nextInt(sound.count());
        boolean inBody = sound.isSealed(forged) && dice.nextBoolean();
        bytes[forged * Entries.SIZE + (inBody ? Entries.BODY_AT : Entries.SIGNATURE_AT)] ^= 1;
        return new Entries(bytes);
    }

    private Sealer.Value newBid(Sealer.Bidder bidder, Revision revision) {
        int lot = dice.nextInt(dice.nextInt(4) == 0 ? BUSY_LOTS : listing.lots().size());
        return value(bidder, lot, Line.numbered(++lines), revision, Optional.of(price()));
    }

    /** A withdrawal, the same value again or a new price. Its revision may be below the old one's, or equal to it. */
    private Sealer.Value change(Sealer.Value old) {
        Revision revision = new Revision(old.revision().value() + dice.nextInt(-1, 4));
        Optional<Money> amount =
                dice.nextInt(3) == 0 ? Optional.empty() : dice.nextBoolean() ? old.amount() : Optional.of(price());
        return value(old.bidder(), old.lot(), old.line(), revision, amount);
    }

    private Sealer.Value value(Sealer.Bidder bidder, int lot, Line line, Revision revision, Optional<Money> amount) {
        boolean hasDeposit = amount.isPresent() && listing.market().collateral() == Collateral.DEPOSIT;
        long mark = dice.nextInt(4) == 0 ? dice.nextLong(1, 1_000) : Entries.NO_MARK;
        return new Sealer.Value(bidder, lot, line, revision, mark, amount, new Money(hasDeposit ? DEPOSIT_CENTS : 0))
                .withMegawatts(
                        amount.isPresent() && listing.lots().get(lot).isDivisible() ? 1 + dice.nextInt(MOST_MW) : 0);
    }

    private Money price() {
        return new Money(10L * dice.nextInt(DEPOSIT_CENTS / 10 + 3));
    }
}
