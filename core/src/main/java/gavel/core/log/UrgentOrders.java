package gavel.core.log;

import gavel.core.host.Host;
import gavel.core.host.Self;
import gavel.core.host.Store;
import gavel.core.host.Table;
import gavel.core.host.Timer;
import gavel.core.message.LogMessage;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.ExchangeKeys;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.log.Body;
import gavel.protocol.market.Capacity;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The {@linkplain Instruction#isUrgent urgent orders} that this process holds until they are logged. They are on disk, so they
 * outlast a loss of the quorum, and while one is held the process helps to lock no block that would make it too late. So
 * n - q + 1 honest holders put it ahead of the cuts.
 *
 * <p>From {@link Timer#ORDER_AFTER_CLOSE} after a close that it would reach, one that voids bids needs {@link Sightings} from before
 * that limit. Without them it is <i>overdue</i>, since it may have been made up later. It gets no vote until that close has a cut or its
 * auctions are cancelled, and then does what it still can. A process that had it in time first hears what a quorum has seen.
 *
 * <p>The revocation of one of the exchange's keys goes ahead of all that this key has signed, and no order that needs the key stands in anything's way meanwhile.
 */
final class UrgentOrders {
    /** For each {@link Source}. The ledger judges all of them again after each block, so their size counts too. */
    private static final int MAX_HELD = 256;

    private static final int MAX_HELD_BYTES = 4 << 20;

    /** The first may have begun before the limit. */
    private static final int ROUNDS_OF_ASKING = 2;

    private static final Table<Order> STORED = new Table<>("log-cancellation", Order.class);
    private static final Domain SIGNERS = new Domain("held-signers");

    private static final class Held {
        final Verified<?> verified;
        final Order order;
        final Source source;

        /** An amendment's is the hash of all its lots. */
        final Digest topic;

        /** The log's height when it came, or when this process started. */
        final long since;

        final Digest subject;

        /** The round of sightings in which it was last within the limit. */
        long round;

        /** The stored amendments that {@linkplain #replaces replace} it. It stays in case they all become overdue. */
        final List<Held> replacers = new ArrayList<>();

        Held(Verified<?> verified, Order order, Source source, long since) {
            this.since = since;
            this.verified = verified;
            this.order = order;
            this.source = source;
            this.subject = order.subject();
            this.topic = order.instruction().topic();
        }
    }

    private final Cluster cluster;
    private final Host host;
    private final Store store;
    private final Ledger ledger;
    private final Sightings sightings;
    private final List<Held> stored = new ArrayList<>();

    /** Those of them that would take effect now. */
    private final List<Held> held = new ArrayList<>();

    UrgentOrders(Self self, Ledger ledger) {
        this.cluster = self.cluster();
        this.host = self.host();
        this.store = host.store();
        this.ledger = ledger;
        this.sightings = new Sightings(self);
        List<Order> found = new ArrayList<>();
        STORED.scan(store, found::add);
        // Release 6.0.0 stored orders with a false signature.
        for (Order order : found) {
            Verified.check(cluster, order).ifPresentOrElse(it -> keep(held(it, order)), () -> delete(order));
        }
        dropSpent();
    }

    /** Holds it if it is an urgent order that would take effect, adds to those that are held, and has a place. */
    void offer(Verified<?> verified) {
        if (!(verified.command() instanceof Order order
                && order.instruction().isUrgent()
                // Anyone can add a signature, so those of strangers make no further attempt.
                && !covers(order, ledger.exchangeKeys()::knows)
                && takesEffect(order))) {
            return;
        }
        Held fresh = held(verified, order);
        List<Held> rivals =
                stored.stream().filter(old -> sharePlaces(fresh, old)).toList();
        List<Held> replaced = hasPlace(rivals.stream())
                ? List.of()
                : rivals.stream()
                        .filter(old -> isReplaced(old) || (replaces(fresh, old) && !isOverdue(fresh)))
                        .toList();
        if (hasPlace(rivals.stream().filter(old -> !replaced.contains(old)))
                && held.stream().noneMatch(other -> replaces(other, fresh) || hasWaitedFor(other, order))) {
            held.add(fresh);
            keep(fresh);
            STORED.put(store, order, placeOf(order));
            replaced.forEach(this::forget);
        }
    }

    private static boolean hasPlace(Stream<Held> rivals) {
        IntSummaryStatistics bytes = rivals.mapToInt(it -> it.verified.bytes()).summaryStatistics();
        return bytes.getCount() < MAX_HELD && bytes.getSum() < MAX_HELD_BYTES;
    }

    private boolean isReplaced(Held it) {
        return it.replacers.stream().anyMatch(later -> !isOverdue(later));
    }

    /** For this validator's next machine, in an order that a restart keeps. */
    Stream<Bequest.Item> bequest() {
        return stored.stream()
                .sorted(Comparator.<Held, byte[]>comparing(it -> STORED.key(placeOf(it.order)), Arrays::compare))
                .map(it -> new Bequest.Item(new Body(List.of(it.order)), Optional.of(sightings.all(it.subject))));
    }

    /** Its last machine may have promised to hold it, so it needs no place. */
    void inherit(Verified<Order> verified, LogMessage.Seen seen) {
        Order order = verified.command();
        if (stored.stream().noneMatch(it -> it.order.equals(order))) {
            keep(held(verified, order));
            STORED.put(store, order, placeOf(order));
        }
        sightings.inherit(seen);
        dropSpent();
    }

    /** One cancellation ends an auction and one revocation a key, so others of their kind must never take their place. */
    private static boolean sharePlaces(Held one, Held other) {
        boolean isFinal = one.order.instruction() instanceof Instruction.Cancel || revokesKey(one.order);
        return one.source.equals(other.source) && (!isFinal || one.topic.equals(other.topic));
    }

    /** Changes of lots go ahead of their auction's cancellation. Once the log moves, no more do, or a stream would keep it waiting. */
    private boolean hasWaitedFor(Held cancellation, Order order) {
        return cancellation.since < ledger.height() && cancelsItsAuction(new Body(List.of(cancellation.order)), order);
    }

    /** Whether both amend, and the earlier would leave no trace once the later is logged. */
    private static boolean replaces(Held later, Held earlier) {
        return later.order.ranksByDate()
                && later.source.equals(earlier.source)
                && later.order.issuedNs() > earlier.order.issuedNs()
                && later.order.instruction() instanceof Instruction.Amend last
                && earlier.order.instruction() instanceof Instruction.Amend first
                && last.auction().equals(first.auction())
                && first.lots().stream().allMatch(lot -> levelOf(lot, last).isPresent());
    }

    /** Whether another held order will end it, or undo some of it. */
    boolean isUndone(Order order) {
        return held.stream().map(it -> it.order).anyMatch(other -> switch (order.instruction()) {
            case Instruction.Revoke revoke ->
                other.instruction() instanceof Instruction.Revoke rival
                        && rival.account().equals(revoke.account())
                        && !rival.equals(revoke)
                        && (order.ranksByDate()
                                ? other.issuedNs() > order.issuedNs() || endsTheKeyOf(other, revoke)
                                : other.issuedNs() < order.issuedNs());
            case Instruction.Amend amend ->
                other.issuedNs() > order.issuedNs()
                        && other.instruction() instanceof Instruction.Amend later
                        && later.auction().equals(amend.auction())
                        && amend.lots().stream()
                                .anyMatch(
                                        lot -> !levelOf(lot, later).orElse(lot).equals(lot));
            default -> false;
        });
    }

    /** Whether the account will have had that key by the time of the rival, after which it never works again. */
    private boolean endsTheKeyOf(Order rival, Instruction.Revoke revoke) {
        return ledger.account(revoke.replacement()).isPresent()
                || held.stream()
                        .anyMatch(
                                it -> it.order.instruction().equals(revoke) && it.order.issuedNs() < rival.issuedNs());
    }

    private static Optional<Capacity.Level> levelOf(Capacity.Level lot, Instruction.Amend amend) {
        int at = Collections.binarySearch(amend.lots(), lot, Comparator.comparingInt(Capacity.Level::lot));
        return at < 0 ? Optional.empty() : Optional.of(amend.lots().get(at));
    }

    /** Whether this order is held, or an attempt at it that can do all that it can. */
    boolean covers(Order order) {
        return covers(order, _ -> true);
    }

    /** An attempt that lacks one of its keys may be ended by a revocation that would leave this one standing. */
    private boolean covers(Order order, Predicate<VerifyingKey> matters) {
        List<VerifyingKey> keys = order.keys(cluster).stream().filter(matters).toList();
        Stream<Order> attempts = held.stream()
                .map(it -> it.order)
                .filter(other -> other.instruction().equals(order.instruction())
                        && other.keys(cluster).containsAll(keys));
        if (revokesKey(order)) {
            return attempts.findAny().isPresent();
        }
        // One that was signed at a lower height may have been overtaken by a block that this process has yet to see.
        return attempts.anyMatch(other -> other.issuedNs() <= order.issuedNs()
                && other.height() >= order.height()
                // Another amendment may lie between the two.
                && (other.equals(order) || !(order.instruction() instanceof Instruction.Amend)));
    }

    List<Verified<?>> all() {
        return held.stream()
                .filter(it -> !isReplaced(it))
                .<Verified<?>>map(it -> it.verified)
                .toList();
    }

    /** Whether a held order must come before this block. */
    boolean precede(Body body) {
        Optional<Digest> topic = held.isEmpty() ? Optional.empty() : topicOf(body);
        return held.stream()
                .anyMatch(it -> ((racesWith(body, it.order) && (!isOverdue(it) || awaitsProof(it)))
                                || (overtakes(body, topic, it.order, it.topic) && !givesWay(it, body)))
                        && !isReplaced(it)
                        && !isBeingRevoked(it.order));
    }

    /** Whether the order is postdated or overdue, or would overtake one that is overdue. That one may still be needed for other auctions. */
    boolean mustWait(Order order) {
        Body body = new Body(List.of(order));
        return isPostdated(order)
                || isOverdue(order)
                || held.stream()
                        .anyMatch(it -> isOverdue(it)
                                && overtakes(body, topicOf(body), it.order, it.topic)
                                && !givesWay(it, body));
    }

    /** An overdue order waits for a cut, and that cut for any order whose age is proved. So such a one may overtake it. */
    private boolean givesWay(Held it, Body body) {
        return isOverdue(it)
                && body.order()
                        .filter(other -> isLateAt(other, host.wallNs()) && !isOverdue(other))
                        .isPresent();
    }

    /** Whether this process had it in time, and a quorum has yet to say who else did. */
    private boolean awaitsProof(Held it) {
        return !isLateAt(it.order, sightings.ownNs(it.subject)) && sightings.rounds() < it.round + ROUNDS_OF_ASKING;
    }

    void tick() {
        held.stream().filter(it -> !isLateAt(it.order, host.wallNs())).forEach(it -> it.round = sightings.rounds());
        sightings.tick(() -> held.stream()
                .filter(it -> ledger.reaches(it.order, _ -> true))
                .map(it -> it.subject)
                .distinct()
                .toList());
    }

    Sightings sightings() {
        return sightings;
    }

    /** Whether the order may do less after this block than before it. */
    boolean defeats(Body body, Order order) {
        return racesWith(body, order)
                || (body.order().isPresent()
                        && overtakes(
                                body, topicOf(body), order, order.instruction().topic()));
    }

    private boolean racesWith(Body body, Order order) {
        return revokesKey(order)
                ? body.order().filter(other -> ends(order, other)).isPresent()
                : body.commands().stream().anyMatch(command -> endsItsTime(command, order))
                        || cancelsItsAuction(body, order);
    }

    /** Whether an order that voids bids already comes too late for an auction that closes after its date. */
    boolean isPartlyLate(Order order) {
        return (isOverdue(order) && held.stream().noneMatch(it -> it.order.equals(order) && awaitsProof(it)))
                || (!(order.instruction() instanceof Instruction.Cancel || revokesKey(order))
                        && ledger.hasCutAnAuctionAfter(order.issuedNs()));
    }

    /** Forgets those that are logged, or can no longer take effect. */
    void dropSpent() {
        held.clear();
        Set<Held> spent = new HashSet<>();
        for (Held it : stored) {
            if (takesEffect(it.order)) {
                held.add(it);
            } else if (!mayYetTakeEffect(it.order)) {
                spent.add(it);
            }
        }
        stored.stream()
                .filter(it -> spent.contains(it) || it.replacers.stream().anyMatch(spent::contains))
                .toList()
                .forEach(this::forget);
    }

    private Held held(Verified<?> verified, Order order) {
        return new Held(verified, order, Source.of(order, cluster, ledger), ledger.height());
    }

    private void keep(Held it) {
        it.round = sightings.rounds();
        stored.stream().filter(other -> replaces(other, it)).forEach(it.replacers::add);
        stored.stream().filter(other -> replaces(it, other)).forEach(other -> other.replacers.add(it));
        stored.add(it);
        sightings.hold(it.subject);
    }

    private void forget(Held it) {
        held.remove(it);
        stored.remove(it);
        stored.forEach(other -> other.replacers.remove(it));
        if (stored.stream().noneMatch(other -> other.subject.equals(it.subject))) {
            sightings.forget(it.subject);
        }
        delete(it.order);
    }

    private void delete(Order order) {
        STORED.delete(store, placeOf(order));
        // Releases up to 3.0.0 stored a cancellation under its auction.
        if (order.instruction() instanceof Instruction.Cancel cancel) {
            STORED.delete(store, cancel.auction());
        }
    }

    static boolean revokesKey(Order order) {
        return order.instruction() instanceof Instruction.RevokeKey;
    }

    /** One draft may be held with different signatures. */
    private Object[] placeOf(Order order) {
        return order.signers().isEmpty()
                ? new Object[] {order.subject()}
                : new Object[] {
                    order.subject(), SIGNERS.hash(order.keys(cluster).toArray())
                };
    }

    /** Whether it falls with the keys whose revocations are held. Anyone can add a signature that it does not need. */
    private boolean isBeingRevoked(Order order) {
        List<VerifyingKey> revoked = held.stream()
                .flatMap(other -> keyRevokedBy(other.order).stream())
                .toList();
        List<VerifyingKey> left = new ArrayList<>(order.keys(cluster));
        return !revokesKey(order)
                && left.removeAll(revoked)
                && ledger.objection(left, order).isPresent();
    }

    private Optional<VerifyingKey> keyRevokedBy(Order order) {
        return order.instruction() instanceof Instruction.RevokeKey(String name)
                ? ledger.exchangeKeys().named(name).map(ExchangeKeys.Grant::key)
                : Optional.empty();
    }

    /** Revocations never wait for each other. */
    private boolean ends(Order revocation, Order other) {
        return !revokesKey(other)
                && keyRevokedBy(revocation)
                        .filter(other.keys(cluster)::contains)
                        .isPresent();
    }

    /** The ledger forgets orders by their dates, so only the root may choose a future one. */
    boolean isPostdated(Order order) {
        return order.issuedNs() > host.wallNs() + Timer.ORDER_AHEAD.ns()
                && !ledger.exchangeKeys().isRoot(order.keys(cluster));
    }

    private boolean isOverdue(Order order) {
        return isOverdue(order, order::subject);
    }

    private boolean isOverdue(Held it) {
        return isOverdue(it.order, () -> it.subject);
    }

    private boolean isOverdue(Order order, Supplier<Digest> subject) {
        return isLateAt(order, host.wallNs()) && isLateAt(order, sightings.provedNs(subject.get()));
    }

    /** Whether that time is past the limit of some close that it would reach. */
    private boolean isLateAt(Order order, long seenNs) {
        return ledger.reaches(order, closeNs -> closeNs + Timer.ORDER_AFTER_CLOSE.ns() < seenNs);
    }

    private boolean endsItsTime(Command command, Order order) {
        if (order.instruction() instanceof Instruction.Cancel cancel) {
            // A close entry that waits for another auction comes with that one's settlement.
            return (command instanceof Command.Settle
                            && ledger.auction(cancel.auction())
                                    .filter(Auction::hasCuts)
                                    .isPresent())
                    || (command instanceof Command.Close close
                            && close.auction().equals(cancel.auction()));
        }
        return command instanceof Command.Close close
                && ledger.auction(close.auction())
                        .filter(cut -> ledger.reaches(
                                order, closeNs -> closeNs == cut.listing().closeNs()))
                        .isPresent();
    }

    /**
     * Any order on its topic would end it. Only an urgent one that is no younger may, since that reaches as many auctions.
     * The oldest is then in nobody's way, so processes that hold different attempts cannot block each other.
     */
    private boolean overtakes(Body body, Optional<Digest> bodysTopic, Order order, Digest topic) {
        return !revokesKey(order)
                && bodysTopic.equals(Optional.of(topic))
                && body.order()
                        .filter(other -> other.issuedNs() > order.issuedNs() || !takesEffect(other))
                        .isPresent();
    }

    private static Optional<Digest> topicOf(Body body) {
        return body.order().map(order -> order.instruction().topic());
    }

    /** A cancellation of any age would end a change of lots, which a postponement would then list as they were. */
    private static boolean cancelsItsAuction(Body body, Order order) {
        return order.instruction() instanceof Instruction.OnOpenLots lots
                && body.order()
                        .filter(other -> other.instruction() instanceof Instruction.Cancel cancel
                                && cancel.auction().equals(lots.auction()))
                        .isPresent();
    }

    /** While this process is behind the order's signer, a readmission that it lacks can make the order seem a repeat. */
    private boolean mayYetTakeEffect(Order order) {
        return !order.isRetired() && !revokesKey(order) && ledger.wants(order) && ledger.height() < order.height();
    }

    private boolean takesEffect(Order order) {
        if (!order.instruction().isUrgent() || order.isRetired() || !ledger.wants(order) || isPostdated(order)) {
            return false;
        }
        Outcome outcome = ledger.judge(order);
        return !outcome.isRepeat() && !(outcome instanceof Outcome.Refused);
    }
}
