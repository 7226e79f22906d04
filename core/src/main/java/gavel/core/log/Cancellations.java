package gavel.core.log;

import gavel.core.Store;
import gavel.core.Table;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.log.Body;
import gavel.wire.Digest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The exchange's cancellations that this process holds for auctions with no close entry. They are on disk, so they outlast
 * a loss of the quorum, and while one is held the process helps to lock no block that could close its auction. So
 * n - q + 1 honest holders put the cancellation ahead of the close entry.
 */
final class Cancellations {
    private static final Table<Order> STORED = new Table<>("log-cancellation", Order.class);

    private final Store store;
    private final Ledger ledger;

    /** One for each auction. */
    private final Map<Digest, Order> held = new LinkedHashMap<>();

    Cancellations(Store store, Ledger ledger) {
        this.store = store;
        this.ledger = ledger;
        STORED.scan(store, order -> held.put(target(order).orElseThrow(), order));
        dropSpent();
    }

    /** The auction that the command would cancel, if it is a cancellation. */
    static Optional<Digest> target(Command command) {
        return command instanceof Order order && order.instruction() instanceof Instruction.Cancel cancel
                ? Optional.of(cancel.auction())
                : Optional.empty();
    }

    /** Whether the auction's close entry may come with this block or because of it. It may wait for another's settlement. */
    private static boolean mayClose(Body body, Digest auction) {
        return body.commands().stream()
                .anyMatch(command -> command instanceof Command.Settle
                        || (command instanceof Command.Close close
                                && close.auction().equals(auction)));
    }

    /** Holds a verified command if it is the first to cancel an open auction, or was signed at a later block than that. */
    void offer(Command command) {
        target(command)
                .filter(id -> isLatest(id, (Order) command) && canCancel((Order) command))
                .ifPresent(id -> {
                    held.put(id, (Order) command);
                    STORED.put(store, (Order) command, id);
                });
    }

    /** The block that a leader proposes before any other. */
    Optional<Body> body() {
        return held.values().stream().findFirst().map(order -> new Body(List.of(order)));
    }

    boolean holds(Digest auction) {
        return held.containsKey(auction);
    }

    List<Order> all() {
        return List.copyOf(held.values());
    }

    /** Whether a held cancellation must come before this block. */
    boolean precede(Body body) {
        return held.keySet().stream().anyMatch(auction -> defeats(body, auction));
    }

    /** Whether a cancellation of the auction that is signed by now may come too late after this block. */
    boolean defeats(Body body, Digest auction) {
        return mayClose(body, auction) || overtakes(body, auction);
    }

    /** The exchange may have been told that a held cancellation is certain. */
    private boolean overtakes(Body body, Digest auction) {
        Digest topic = Instruction.Drop.cancellations(auction).topic();
        return body.order()
                .filter(order -> order.instruction().topic().equals(topic) && !canCancel(order))
                .isPresent();
    }

    /** Forgets those that are logged, or that a close entry has overtaken. */
    void dropSpent() {
        for (Digest auction : List.copyOf(held.keySet())) {
            if (!canCancel(Objects.requireNonNull(held.get(auction)))) {
                held.remove(auction);
                STORED.delete(store, auction);
            }
        }
    }

    /** A block that this process has yet to see may have overtaken the one that it holds. */
    private boolean isLatest(Digest auction, Order order) {
        Order earlier = held.get(auction);
        return earlier == null
                || (earlier.content() instanceof Order.After old
                        && order.content() instanceof Order.After fresh
                        && old.height() < fresh.height());
    }

    private boolean canCancel(Order order) {
        return ledger.wants(order) && ledger.judge(order) instanceof Outcome.Cancelled;
    }
}
