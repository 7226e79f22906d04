package gavel.core.log;

import gavel.core.host.Host;
import gavel.core.host.Self;
import gavel.core.host.Store;
import gavel.core.host.Table;
import gavel.core.host.Timer;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.ExchangeKeys;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.log.Body;
import gavel.wire.Domain;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The {@linkplain Instruction#isUrgent urgent orders} that this process holds until they are logged. They are on disk, so they
 * outlast a loss of the quorum, and while one is held the process helps to lock no block that would make it too late. So
 * n - q + 1 honest holders put it ahead of the cuts.
 *
 * <p>For one that voids bids, that ends {@link Timer#ORDER_AFTER_CLOSE} after a close that it would reach. It is then
 * <i>overdue</i>, since nobody can tell it from one that was made up later. It gets no vote until that close has a cut or its
 * auctions are cancelled, and then does what it still can.
 *
 * <p>The revocation of one of the exchange's keys goes ahead of all that this key has signed, and no order that needs the key stands in anything's way meanwhile.
 */
final class UrgentOrders {
    private static final int MAX_HELD = 256;
    private static final Table<Order> STORED = new Table<>("log-cancellation", Order.class);
    private static final Domain SIGNERS = new Domain("held-signers");

    private final Cluster cluster;
    private final Host host;
    private final Store store;
    private final Ledger ledger;
    private final List<Order> stored = new ArrayList<>();

    /** Those of them that would take effect now. */
    private final List<Order> held = new ArrayList<>();

    UrgentOrders(Self self, Ledger ledger) {
        this.cluster = self.cluster();
        this.host = self.host();
        this.store = host.store();
        this.ledger = ledger;
        STORED.scan(store, stored::add);
        dropSpent();
    }

    /** Holds a verified command if it is an urgent order that would take effect, and no repeat of one that is held. */
    void offer(Command command) {
        if (command instanceof Order order
                && (stored.size() < MAX_HELD || revokesKey(order))
                && takesEffect(order)
                // Anyone can add a signature, so those of strangers make no further attempt.
                && !covers(order, ledger.exchangeKeys()::knows)) {
            held.add(order);
            stored.add(order);
            STORED.put(store, order, placeOf(order));
        }
    }

    /** Whether this order is held, or an attempt at it that can do all that it can. */
    boolean covers(Order order) {
        return covers(order, _ -> true);
    }

    /** An attempt that lacks one of its keys may be ended by a revocation that would leave this one standing. */
    private boolean covers(Order order, Predicate<VerifyingKey> matters) {
        List<VerifyingKey> keys = order.keys(cluster).stream().filter(matters).toList();
        Stream<Order> attempts = held.stream()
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

    /** The block that a leader proposes before any other. */
    Optional<Body> body() {
        return held.stream()
                .filter(order -> !isOverdue(order))
                .sorted(Comparator.comparing((Order order) -> !revokesKey(order))
                        .thenComparingLong(Order::issuedNs))
                .map(order -> new Body(List.of(order)))
                .filter(body -> !precede(body))
                .findFirst();
    }

    List<Order> all() {
        return List.copyOf(held);
    }

    /** Whether a held order must come before this block. */
    boolean precede(Body body) {
        return held.stream()
                .filter(order -> !isBeingRevoked(order))
                .anyMatch(order -> isOverdue(order) ? overtakes(body, order) : defeats(body, order));
    }

    /** Whether the order is postdated or overdue, or would overtake one that is overdue. That one may still be needed for other auctions. */
    boolean mustWait(Order order) {
        return isPostdated(order)
                || isOverdue(order)
                || held.stream().anyMatch(other -> isOverdue(other) && overtakes(new Body(List.of(order)), other));
    }

    /** Whether the order may do less after this block than before it. */
    boolean defeats(Body body, Order order) {
        if (revokesKey(order)) {
            return body.order().filter(other -> ends(order, other)).isPresent();
        }
        return body.commands().stream().anyMatch(command -> endsItsTime(command, order))
                || overtakes(body, order)
                || cancelsItsAuction(body, order);
    }

    /** Whether an order that voids bids already comes too late for an auction that closes after its date. */
    boolean isPartlyLate(Order order) {
        return isOverdue(order)
                || (!(order.instruction() instanceof Instruction.Cancel || revokesKey(order))
                        && ledger.hasCutAnAuctionAfter(order.issuedNs()));
    }

    /** Forgets those that are logged, or can no longer take effect. */
    void dropSpent() {
        held.clear();
        for (Order order : List.copyOf(stored)) {
            if (takesEffect(order)) {
                held.add(order);
            } else if (!mayYetTakeEffect(order)) {
                stored.remove(order);
                STORED.delete(store, placeOf(order));
                // Releases up to 3.0.0 stored a cancellation under its auction.
                if (order.instruction() instanceof Instruction.Cancel cancel) {
                    STORED.delete(store, cancel.auction());
                }
            }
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
        List<VerifyingKey> revoked =
                held.stream().flatMap(other -> keyRevokedBy(other).stream()).toList();
        List<VerifyingKey> left = new ArrayList<>(order.keys(cluster));
        return !revokesKey(order)
                && left.removeAll(revoked)
                && ledger.exchangeKeys().objection(left, order).isPresent();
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

    private boolean isPostdated(Order order) {
        return order.issuedNs() > host.wallNs() + Timer.ORDER_AHEAD.ns()
                && !ledger.exchangeKeys().isRoot(order.keys(cluster));
    }

    private boolean isOverdue(Order order) {
        return ledger.reachesBack(order, host.wallNs() - Timer.ORDER_AFTER_CLOSE.ns());
    }

    private boolean endsItsTime(Command command, Order order) {
        if (order.instruction() instanceof Instruction.Cancel cancel) {
            // A close entry that waits for another auction comes with that one's settlement.
            return command instanceof Command.Settle
                    || (command instanceof Command.Close close
                            && close.auction().equals(cancel.auction()));
        }
        return command instanceof Command.Close close
                && ledger.auction(close.auction())
                        .filter(auction -> order.issuedNs() < auction.listing().closeNs())
                        .isPresent();
    }

    /**
     * Any order on its topic would end it. Only an urgent one that is no younger may, since that reaches as many auctions.
     * The oldest is then in nobody's way, so processes that hold different attempts cannot block each other.
     */
    private boolean overtakes(Body body, Order order) {
        return body.order()
                .filter(other ->
                        other.instruction().topic().equals(order.instruction().topic()))
                .filter(other -> other.issuedNs() > order.issuedNs() || !takesEffect(other))
                .isPresent();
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
