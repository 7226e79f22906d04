package gavel.core.log;

import gavel.core.Host;
import gavel.core.Self;
import gavel.protocol.Cluster;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.log.Commit;
import gavel.protocol.log.OrderReply;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Takes the exchange's orders from the API, and answers each once the log has decided it. */
final class OrderDesk {
    private static final int MAX_CHECKING = 32;
    private static final int MAX_CALLERS = 1024;

    private record Callers(Order order, List<Consumer<OrderReply>> replies) {}

    private final Self self;
    private final Ledger ledger;
    private final LogArchive archive;
    private final Pool pool;
    private final PeerJobs checking;
    private final Map<Digest, Callers> waiting = new LinkedHashMap<>();

    OrderDesk(Self self, Ledger ledger, LogArchive archive, Pool pool) {
        this.self = self;
        this.ledger = ledger;
        this.archive = archive;
        this.pool = pool;
        this.checking = new PeerJobs(self.host(), Host.Priority.NORMAL, MAX_CHECKING);
    }

    void order(Order order, Consumer<OrderReply> reply) {
        Cluster cluster = self.cluster();
        if (!checking.run(self.peer(), () -> Pool.check(cluster, order), size -> checked(order, size, reply))) {
            reply.accept(refusal(Refusal.BUSY));
        }
    }

    /** Answers from the block itself, since the ledger forgets an order at once if it has the earliest date. */
    void onApplied(Commit commit) {
        commit.header().decision().ifPresent(decision -> {
            Callers callers = waiting.remove(decision.order());
            if (callers != null) {
                OrderReply decided = new OrderReply(decision.outcome(), Optional.of(commit));
                self.store().afterSync(() -> callers.replies().forEach(reply -> reply.accept(decided)));
            }
        });
    }

    void onBlock() {
        List<Callers> decided = waiting.values().stream()
                .filter(callers -> !ledger.wants(callers.order()))
                .toList();
        for (Callers callers : decided) {
            waiting.remove(callers.order().subject());
            callers.replies().forEach(reply -> answer(callers.order(), reply));
        }
    }

    private void checked(Order order, Optional<Integer> size, Consumer<OrderReply> reply) {
        int callers = waiting.values().stream()
                .mapToInt(each -> each.replies().size())
                .sum();
        if (size.isEmpty()) {
            reply.accept(refusal(Refusal.BAD_SIGNATURE));
        } else if (!ledger.wants(order)) {
            answer(order, reply);
        } else if (callers < MAX_CALLERS && pool.add(order, size.get(), true)) {
            waiting.computeIfAbsent(order.subject(), _ -> new Callers(order, new ArrayList<>()))
                    .replies()
                    .add(reply);
        } else {
            reply.accept(refusal(Refusal.BUSY));
        }
    }

    /** It waits for the sync, so that whoever is answered also finds the block in the archive. */
    private void answer(Order order, Consumer<OrderReply> reply) {
        ledger.decided(order)
                .ifPresentOrElse(
                        decided -> self.store()
                                .afterSync(() -> reply.accept(
                                        new OrderReply(decided.outcome(), archive.commit(decided.height())))),
                        () -> reply.accept(
                                refusal(ledger.successor().isPresent() ? Refusal.HANDED_OVER : Refusal.TOO_OLD)));
    }

    private static OrderReply refusal(Refusal refusal) {
        return new OrderReply(new Outcome.Refused(refusal, ""), Optional.empty());
    }
}
