package gavel.sim.cast;

import static gavel.sim.check.Invariant.NO_MASK_SERVES_TWICE;

import gavel.crypto.group.Element;
import gavel.crypto.tdh2.Ciphertext;
import gavel.protocol.Edition;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.BidKey;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.KeySecrets;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Prepared;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import gavel.protocol.bid.Sealer;
import gavel.protocol.bid.Sealer.Bidder;
import gavel.protocol.bid.Sealer.Value;
import gavel.protocol.legacy.EarlierSealer;
import gavel.rehearsal.lies.HandSealer;
import gavel.sim.world.Dice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Invents one auction's entries. Prices are few, so that they tie, and long, so that a leak shows. */
final class Drafting {
    private static final int PRICES = 5;

    private static final Revision UNDATED = new Revision(Revision.FIRST_DATE - 1);

    private final Market market;
    private final Listing listing;
    private final Sealer sealer;
    private final Dice dice;
    private final long lowestCents;
    private final List<Bid> bids = new ArrayList<>();
    private final Map<Bid, Sale.Linkable> linkable = new HashMap<>();
    private final List<Bidder> bidders = new ArrayList<>();

    Drafting(Market market, Listing listing, Sealer sealer, Dice dice) {
        this.market = market;
        this.listing = listing;
        this.sealer = sealer;
        this.dice = dice;
        this.lowestCents = dice.nextLong(1L << 42, 1L << 43);
    }

    int count() {
        return bids.size();
    }

    /** A sound bid that needs no funds, on a line of its own. */
    void addFreeBid(Bidder bidder) {
        add(Value.bid(bidder, 0, Line.numbered(count() + 1L), revision(), Entries.NO_MARK, price(), Money.ZERO));
    }

    /** Half are on line 1, so some meet there as they do from two machines that have not seen each other. */
    void addNewBid(Bidder bidder, Edition rules) {
        if (!rules.has(Edition.V6) && dice.chance(0.2)) {
            addPlain(newValue(bidder));
        } else {
            add(newValue(bidder));
        }
    }

    /** A withdrawal, an unchanged price or a new one. Its revision may be above, below or equal to the old one's. */
    void addChange(Edition rules) {
        int target = target();
        Bid old = bids.get(target);
        Bidder bidder = dice.chance(0.9) ? bidders.get(target) : market.anyBidder();
        int lot = dice.chance(0.95) ? old.entry().lot(0) : lot();
        Revision revision = old.revision() > 0 ? new Revision(old.revision() + dice.between(-1, 2)) : revision();
        int kind = dice.nextInt(4);
        Optional<Scope.Conditional> condition =
                Optional.of(conditionBelow(revision)).filter(_ -> !rules.has(Edition.V6) && count() % 3 == 0);
        Line line = nextLine(old);
        long mark = nextMark(old);
        if (kind == 0) {
            add(
                    Value.withdrawal(bidder, lot, line, revision, mark)
                            .with(count() % 3 == 1 ? Scope.SWEEP : Scope.LINE),
                    condition,
                    0);
        } else {
            boolean unchanged = kind > 1 && old.cents() != Amounts.UNOPENABLE;
            Money amount = unchanged ? new Money(old.cents()) : price();
            Money deposit =
                    unchanged && dice.chance(0.8) ? new Money(old.entry().depositCents(0)) : deposit();
            add(
                    Value.bid(bidder, lot, line, revision, mark, amount, deposit),
                    condition,
                    unchanged
                            ? market.capacity()
                                    .mostlyKeep(old.megawatts(), listing.lots().get(lot))
                            : quantity(lot));
        }
    }

    /** New values for a few of one bidder's lines. Its commit is sent at any time, and any of its entries may be forged or late. */
    void addSet() {
        Bidder bidder = bidders.get(target());
        Revision revision = revision();
        List<Bid> own = IntStream.range(0, count())
                .filter(at -> bidders.get(at).equals(bidder))
                .mapToObj(bids::get)
                .filter(bid -> !bid.entry().isCommit(0))
                .toList();
        List<Value> values = dice.some(own, dice.between(1, 4)).stream()
                .map(old -> nextValue(bidder, old, revision))
                .toList();
        if (values.isEmpty()) {
            return;
        }
        Sealer.SealedSet set = count() % 2 == 0 ? sealer.sealBook(values, false, dice) : sealer.sealSet(values, dice);
        for (int at = 0; at < values.size(); at++) {
            Value value = values.get(at);
            long cents = value.amount().map(Money::cents).orElse(Amounts.UNOPENABLE);
            add(
                    bidder,
                    set.members().only(at),
                    value.amount().isPresent(),
                    cents,
                    value.megawatts(),
                    value.line(),
                    revision.value());
        }
        add(bidder, set.commit(), true, Amounts.UNOPENABLE, 0, Line.FIRST, revision.value());
        if (dice.chance(0.25)) {
            int forged = count() - 1 - dice.nextInt(values.size() + 1);
            bids.set(forged, bids.get(forged).withBrokenSignature());
        }
    }

    private Value nextValue(Bidder bidder, Bid old, Revision revision) {
        int lot = old.entry().lot(0);
        if (dice.chance(0.2)) {
            return Value.withdrawal(bidder, lot, nextLine(old), revision, nextMark(old));
        }
        boolean unchanged = dice.chance(0.3) && old.cents() != Amounts.UNOPENABLE;
        return Value.bid(
                        bidder,
                        lot,
                        nextLine(old),
                        revision,
                        nextMark(old),
                        unchanged ? new Money(old.cents()) : price(),
                        deposit())
                .withMegawatts(unchanged ? old.megawatts() : quantity(lot));
    }

    /** Now and then a bid with a mark is named on another line. */
    private Line nextLine(Bid old) {
        return markOf(old) != Entries.NO_MARK && count() % 7 < 3 ? Line.numbered(1 + count() % 2) : old.line();
    }

    /** The bid's own, none, or one that other bids have too. */
    private long nextMark(Bid old) {
        return count() % 5 == 0 ? 1 : count() % 5 == 1 ? Entries.NO_MARK : markOf(old);
    }

    private static long markOf(Bid old) {
        return old.entry().isCommit(0) ? Entries.NO_MARK : old.entry().mark(0);
    }

    void addFlawedEntry() {
        int target = target();
        Bid old = bids.get(target);
        Bidder bidder = dice.chance(0.9) ? bidders.get(target) : market.anyBidder();
        HandSealer hand = new HandSealer(sealer, bidder, dice);
        Value value = dice.nextBoolean()
                ? newValue(bidder)
                : Value.bid(bidder, old.entry().lot(0), old.line(), revision(), Entries.NO_MARK, price(), deposit());
        switch (dice.nextInt(8)) {
            case 0 -> {
                addChange(Edition.V6);
                bids.add(bids.removeLast().withBrokenSignature());
            }
            case 1 -> {
                bids.add(old.withBrokenSignature());
                bidders.add(bidders.get(target));
            }
            case 2 -> add(value, hand.copying(seal(value), anyCiphertext()), false);
            case 3 ->
                add(
                        value,
                        hand.copying(seal(value), market.anyEarlierCiphertext().orElseGet(this::anyCiphertext)),
                        false);
            case 4 -> addReplay(bidder);
            case 6 -> add(value, hand.withoutZeros(seal(value), price().cents()), true);
            case 5 -> {
                switch (dice.nextInt(4)) {
                    case 0 -> add(bidder, hand.inOldLayout(old.entry()), false, Amounts.UNOPENABLE, 0, old.line(), 0);
                    case 1 -> addPlain(value);
                    case 2 -> add(value, Optional.of(conditionBelow(value.revision())), quantity(value.lot()));
                    default ->
                        add(Value.bid(bidder, value.lot(), value.line(), UNDATED, value.mark(), price(), deposit()));
                }
            }
            default -> add(value, hand.unopenable(seal(value)), true);
        }
    }

    Sale finish() {
        List<Money> prices = listing.lots().stream().map(_ -> price()).toList();
        List<Ciphertext> ciphertexts = sealer.reserves(prices, dice);
        List<Sale.Reserve> reserves = new ArrayList<>();
        for (int lot = 0; lot < prices.size(); lot++) {
            reserves.add(
                    dice.chance(0.05)
                            ? new Sale.Reserve(
                                    asReserve(market.anyEarlierCiphertext().orElseGet(this::anyCiphertext)),
                                    Amounts.UNOPENABLE)
                            : new Sale.Reserve(
                                    ciphertexts.get(lot), prices.get(lot).cents()));
        }
        return new Sale(
                sealer.auction(), listing, reserves, List.copyOf(bids), List.copyOf(bidders), Map.copyOf(linkable));
    }

    /** A listing takes no body of a bid's length. */
    private static Ciphertext asReserve(Ciphertext copied) {
        return new Ciphertext(copied.u(), copied.proof(), Arrays.copyOf(copied.body(), Amounts.SIZE));
    }

    /** An earlier auction's entry, byte for byte. */
    private void addReplay(Bidder bidder) {
        List<Bid> fitting = market.earlierBids()
                .filter(bid -> bid.entry().lot(0) < listing.lots().size())
                .toList();
        if (!fitting.isEmpty()) {
            Bid old = dice.pick(fitting);
            bids.add(new Bid(
                    sealer.auction(),
                    old.shard(),
                    old.entry(),
                    false,
                    false,
                    Amounts.UNOPENABLE,
                    0,
                    old.line(),
                    old.revision()));
            bidders.add(bidder);
        }
    }

    /** The latest entries are the likeliest targets, which makes long lines. */
    private int target() {
        return count() - 1 - dice.nextInt(dice.chance(0.4) ? Math.min(3, count()) : count());
    }

    private Value newValue(Bidder bidder) {
        int lot = lot();
        Money amount = price();
        KeySecrets secrets = new KeySecrets(bidder.key(), sealer.auction());
        String reference = dice.chance(0.3) ? "order-" + count() : "";
        Line line = dice.chance(0.4)
                ? secrets.namedLine(
                        listing.name(),
                        listing.lots().get(lot).name(),
                        reference.isEmpty() ? "step-" + count() : reference)
                : Line.FIRST;
        return Value.bid(bidder, lot, line, revision(), secrets.mark(lot, reference), amount, deposit());
    }

    private void addPlain(Value bid) {
        Entries entry = new EarlierSealer(sealer).plain(List.of(bid), dice);
        Line line = Line.startOf(entry.slot(sealer.auction(), bid.bidder().shard(), 0));
        add(bid.bidder(), entry, true, bid.amount().orElseThrow().cents(), 0, line, 0);
    }

    private Scope.Conditional conditionBelow(Revision revision) {
        return new Scope.Conditional(revision.value() - 1 - count() % 4, count() % 9 == 0);
    }

    private int lot() {
        return dice.nextInt(listing.lots().size());
    }

    private Money price() {
        return new Money(lowestCents + 1000L * dice.nextInt(PRICES));
    }

    private Money deposit() {
        return switch (dice.nextInt(20)) {
            case 0, 1 -> new Money(lowestCents + 1500);
            case 2 -> new Money(3 * Market.DEPOSIT.cents());
            default -> Market.DEPOSIT;
        };
    }

    /** One of a few dates in the seconds before the close. When an entry is sent has nothing to do with it. */
    private Revision revision() {
        return new Revision(Revision.at(listing.closeNs()).value() - 3000 + dice.nextInt(4));
    }

    private Ciphertext anyCiphertext() {
        return dice.pick(bids.stream().filter(Bid::proved).toList()).entry().ciphertext(0);
    }

    private Entries seal(Value value) {
        return dice.chance(0.1) ? sealer.sealWriteOnly(List.of(value), dice) : sealer.seal(List.of(value), dice);
    }

    private int quantity(int lot) {
        return market.capacity().quantity(listing.lots().get(lot));
    }

    private void add(Value value) {
        add(value, Optional.empty(), value.amount().isPresent() ? quantity(value.lot()) : 0);
    }

    private void add(Value value, Optional<Scope.Conditional> condition, int megawatts) {
        boolean writeOnly = dice.chance(0.1);
        long seed = dice.nextLong();
        // One twin is signed now, for dishonest bidders to copy, and the other when it is sent.
        Supplier<List<Prepared>> twin = () -> prepare(value.withMegawatts(megawatts), condition, writeOnly, seed);
        long cents = value.amount().map(Money::cents).orElse(Amounts.UNOPENABLE);
        add(
                value.bidder(),
                Prepared.signed(twin.get()),
                value.amount().isPresent(),
                cents,
                megawatts,
                value.line(),
                value.revision().value());
        linkable.put(bids.getLast(), new Sale.Linkable(twin.get().getFirst(), writeOnly, value.bidder()));
        if (writeOnly && value.amount().isPresent()) {
            requireApart(twin.get(), prepare(value.withMegawatts(megawatts + 1), condition, true, seed));
        }
    }

    private List<Prepared> prepare(Value value, Optional<Scope.Conditional> condition, boolean writeOnly, long seed) {
        return condition
                .map(it -> List.of(new EarlierSealer(sealer).prepare(value, it, writeOnly, new Dice(seed))))
                .orElseGet(() -> sealer.prepare(List.of(value), writeOnly, new Dice(seed)));
    }

    /** As if a restored machine had sealed the second. A body's last bytes hide zeros, so they are its mask. */
    private void requireApart(List<Prepared> first, List<Prepared> second) {
        byte[] one = Prepared.signed(first).bytes();
        byte[] other = Prepared.signed(second).bytes();
        for (int at : List.of(Entries.U_AT, Entries.PROOF_AT - BidKey.SIZE, Entries.PROOF_AT + Element.SIZE)) {
            NO_MASK_SERVES_TWICE.require(
                    !Arrays.equals(one, at, at + BidKey.SIZE, other, at, at + BidKey.SIZE),
                    () -> first + " and " + second + " have the same bytes at " + at);
        }
        Element anyK = Element.read(one, Entries.U_AT);
        NO_MASK_SERVES_TWICE.require(
                !new Entries(one)
                        .bidKey(sealer.auction(), 0, anyK)
                        .equals(new Entries(other).bidKey(sealer.auction(), 0, anyK)),
                () -> first + " and " + second + " would have one key if they had one r");
    }

    /** With another ciphertext than the value's own. */
    private void add(Value value, Entries entry, boolean proved) {
        add(
                value.bidder(),
                entry,
                proved,
                Amounts.UNOPENABLE,
                0,
                value.line(),
                value.revision().value());
    }

    private void add(
            Bidder bidder, Entries entry, boolean proved, long cents, int megawatts, Line line, long revision) {
        bids.add(new Bid(sealer.auction(), bidder.shard(), entry, true, proved, cents, megawatts, line, revision));
        bidders.add(bidder);
    }
}
