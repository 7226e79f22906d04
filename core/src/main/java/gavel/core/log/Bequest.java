package gavel.core.log;

import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.message.LogMessage;
import gavel.core.message.LogMessage.Bequeathed;
import gavel.core.message.LogMessage.Seen;
import gavel.protocol.Cluster;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.log.Body;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a running machine hands to its successor beside its memory of the log: the urgent orders that it holds, and the blocks that
 * it may have voted for. They come one at a time, since each can nearly fill a message.
 */
final class Bequest {
    /** @param seen present for a held order, which is alone in its body */
    record Item(Body body, Optional<Seen> seen) {}

    private static final int MAX_BACKOFF_SHIFT = 4;

    private final Self self;
    private final Ledger ledger;
    private final UrgentOrders urgent;
    private final Candidates candidates;

    private @Nullable Runnable then;
    private int next;
    private int count;
    private boolean checking;
    private int repeats;
    private long repeatNs;

    Bequest(Self self, Ledger ledger, UrgentOrders urgent, Candidates candidates) {
        this.self = self;
        this.ledger = ledger;
        this.urgent = urgent;
        this.candidates = candidates;
    }

    /** Only once the old machine has stopped voting, and this one has all its blocks. */
    void claim(Runnable then) {
        this.then = then;
        ask(0);
    }

    void tick() {
        if (then != null && !checking && self.host().monotonicNs() - repeatNs >= 0) {
            ask(Math.min(repeats + 1, MAX_BACKOFF_SHIFT));
        }
    }

    void onClaim(Peer from, int index) {
        if (from.equals(self.peer())) {
            List<Item> all = Stream.concat(
                            urgent.bequest(), candidates.all().map(body -> new Item(body, Optional.empty())))
                    .toList();
            Optional<Item> item = all.stream().skip(Math.max(0, index)).findFirst();
            self.send(
                    from,
                    new Bequeathed(ledger.height(), index, all.size(), item.map(Item::body), item.flatMap(Item::seen)));
        }
    }

    void onBequeathed(Peer from, Bequeathed message) {
        if (!from.equals(self.peer()) || then == null || checking || message.index() != next) {
            return;
        }
        checking = true;
        Cluster cluster = self.cluster();
        message.seen()
                .ifPresentOrElse(
                        seen -> take(
                                message,
                                body -> body.order().flatMap(order -> Verified.check(cluster, order)),
                                order -> urgent.inherit(order, seen)),
                        () -> take(message, body -> Candidates.Encoded.checked(cluster, body), body -> {
                            if (message.height() >= ledger.height()) {
                                candidates.add(body);
                            }
                        }));
    }

    private <T> void take(Bequeathed message, Function<Body, Optional<T>> check, Consumer<T> keep) {
        self.host().work(Host.Priority.URGENT, () -> message.body().flatMap(check), checked -> {
            checking = false;
            checked.ifPresent(keep);
            goOn(message.count());
        });
    }

    /** If the old machine's items have changed meanwhile, their places may have too. */
    private void goOn(int told) {
        next = next == 0 || told == count ? next + 1 : 0;
        count = told;
        if (next < count) {
            ask(0);
        } else if (then != null) {
            Runnable done = then;
            then = null;
            next = 0;
            done.run();
        }
    }

    private void ask(int repeats) {
        this.repeats = repeats;
        repeatNs = self.host().monotonicNs() + (Timer.LOG_RESEND.ns() << repeats);
        self.send(self.peer(), new LogMessage.ClaimBequest(next));
    }
}
