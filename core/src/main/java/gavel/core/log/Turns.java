package gavel.core.log;

import gavel.protocol.Cluster;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.log.Body;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * What a leader proposes next. Closing and settling go before the exchange's orders, but for those that they would defeat and the
 * revocation of a key. Among orders, each {@link Source} has its turn.
 */
final class Turns {
    private static final int REMEMBERED = 1024;

    /** @param waitedFor whether it must come before a cut or a settlement that is ready */
    private record Choice(Verified<?> verified, Order order, boolean held, boolean waitedFor, long lastTurn) {}

    /** Of one source's held orders the oldest is first, since that is in nobody's way. The others keep the order of their coming. */
    private static final Comparator<Choice> FIRST = Comparator.comparing(
                    (Choice it) -> !(it.held && UrgentOrders.revokesKey(it.order)))
            .thenComparing(it -> !it.waitedFor)
            .thenComparingLong(Choice::lastTurn)
            .thenComparing(it -> !it.held)
            .thenComparing(it -> it.order.instruction() instanceof Instruction.OnOpenLots)
            .thenComparingLong(it -> it.held ? it.order.issuedNs() : 0);

    private final Cluster cluster;
    private final Ledger ledger;
    private final Pool pool;
    private final UrgentOrders urgent;

    /** The height of each source's last order, the latest last. */
    private final SequencedMap<Source, Long> lastTurns = new LinkedHashMap<>();

    Turns(Cluster cluster, Ledger ledger, Pool pool, UrgentOrders urgent) {
        this.cluster = cluster;
        this.ledger = ledger;
        this.pool = pool;
        this.urgent = urgent;
    }

    /** The next block's commands, or none. */
    List<Verified<?>> next() {
        List<Verified<?>> due = pool.due();
        List<Verified<?>> closing =
                due.stream().filter(it -> !(it.command() instanceof Order)).toList();
        Optional<Choice> order = Stream.concat(
                        urgent.all().stream().map(held -> choice(held, true, closing)),
                        due.stream()
                                .filter(it -> it.command() instanceof Order)
                                .map(pooled -> choice(pooled, false, List.of())))
                .sorted(FIRST)
                .filter(it -> !urgent.mustWait(it.order) && !urgent.precede(alone(it.verified)))
                .findFirst();
        List<Verified<?>> block =
                order.filter(it -> it.held && UrgentOrders.revokesKey(it.order)).isPresent()
                        ? List.of()
                        : asManyAsFit(closing);
        return block.isEmpty() && order.isPresent() ? List.of(order.get().verified) : block;
    }

    void onApplied(Body body) {
        body.order().ifPresent(order -> lastTurns.putLast(Source.of(order, cluster, ledger), ledger.height()));
        if (lastTurns.size() > REMEMBERED) {
            lastTurns.pollFirstEntry();
        }
    }

    private Choice choice(Verified<?> verified, boolean held, List<Verified<?>> behind) {
        Order order = (Order) verified.command();
        return new Choice(
                verified,
                order,
                held,
                behind.stream().anyMatch(other -> urgent.defeats(alone(other), order)),
                lastTurns.getOrDefault(Source.of(order, cluster, ledger), 0L));
    }

    private List<Verified<?>> asManyAsFit(List<Verified<?>> closing) {
        List<Verified<?>> block = new ArrayList<>();
        long bytes = Integer.BYTES;
        for (Verified<?> next : closing) {
            if (block.size() < Body.MAX_COMMANDS
                    && bytes + next.bytes() <= Body.MAX_BYTES
                    && !urgent.precede(alone(next))) {
                block.add(next);
                bytes += next.bytes();
            }
        }
        return block;
    }

    private static Body alone(Verified<?> verified) {
        return new Body(List.of(verified.command()));
    }
}
