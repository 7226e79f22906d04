package gavel.node.api;

import gavel.client.Client;
import gavel.client.Network;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.protocol.api.Replies;
import gavel.protocol.ledger.Account;
import gavel.protocol.ledger.Ledger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A log that was handed over hears of no later key, revocation or suspension. So before it lets a key read an account's affairs, its
 * process asks the cluster that has the accounts now, as any client would. Thread-safe.
 */
final class LaterBars implements AutoCloseable {
    private final Backend backend;
    private final List<Network> networks = new ArrayList<>();

    /** Of the successors that are known, in order. */
    private final List<Client> clients = new ArrayList<>();

    /** Anyone can make a key, so few questions about unknown ones go to the present cluster at once. */
    private final Semaphore strangers = new Semaphore(8);

    LaterBars(Backend backend) {
        this.backend = backend;
    }

    /**
     * Gives {@code step} the account for which the key may read. Both run on the core's thread. Without an answer the request fails.
     *
     * @param objection what this ledger has against the key, which counts for nothing if that is now the key of an account that may bid
     */
    void asOwner(Request request, VerifyingKey key, Optional<Problem> objection, Consumer<Account> step) {
        Ledger ledger = backend.ledger();
        Supplier<Account> known =
                () -> ledger.account(key).filter(_ -> objection.isEmpty()).orElseThrow(objection::orElseThrow);
        boolean isFinal = ledger.isRevoked(key)
                || objection.filter(it -> it.kind != Problem.Kind.FORBIDDEN).isPresent();
        if (ledger.successor().isEmpty() || isFinal) {
            step.accept(known.get());
            return;
        }
        ask(request, key, objection.isPresent() ? 1 : 0, now -> {
            if (now.barred()) {
                throw new Problem(Problem.Kind.FORBIDDEN, "the exchange has revoked this key or suspended its account");
            }
            step.accept(ledger.account(now.first().orElse(key))
                    .filter(_ -> now.present())
                    .orElseGet(known));
        });
    }

    /** Runs {@code step} if the key is in the next cluster's roster, and that cluster has yet to take over. */
    void ifHeir(Request request, VerifyingKey key, Runnable step, Runnable otherwise) {
        long height = backend.ledger().height();
        backend.slowly(request, () -> {
            Client heir = latest(height);
            if (!heir.cluster().roster().succeeds(backend.cluster())
                    || !heir.cluster().roster().exchange().equals(key)) {
                otherwise.run();
                return;
            }
            var _ = heir.reader()
                    .awaitsInheritance()
                    .whenComplete((awaits, failure) -> request.guard(failure == null && awaits ? step : otherwise));
        });
    }

    private void ask(Request request, VerifyingKey key, int places, Consumer<Replies.BarredKey> step) {
        long height = backend.ledger().height();
        backend.slowly(request, () -> {
            Client client = latest(height);
            if (!strangers.tryAcquire(places)) {
                throw cannotAsk();
            }
            var _ = barredKey(client, key).whenComplete((now, failure) -> {
                strangers.release(places);
                backend.onCore(request, () -> {
                    if (failure != null) {
                        throw cannotAsk();
                    }
                    step.accept(now);
                });
            });
        });
    }

    private static Problem cannotAsk() {
        return new Problem(
                Problem.Kind.NOT_READY,
                "it cannot ask the cluster that has taken over whether this key may still read");
    }

    @Override
    public synchronized void close() {
        networks.forEach(Network::close);
    }

    private CompletableFuture<Replies.BarredKey> barredKey(Client client, VerifyingKey key) {
        CompletableFuture<Replies.BarredKey> there = client.reader().barredKey(key);
        return client.reader()
                .handover()
                .thenComposeAsync(proof -> proof.map(
                                signed -> barredKey(follow(signed.successor(client.cluster())), key))
                        .orElse(there));
    }

    private synchronized Client latest(long height) {
        return clients.isEmpty()
                ? follow(AuditRoutes.handover(backend, height).successor(backend.cluster()))
                : clients.getLast();
    }

    private synchronized Client follow(Cluster next) {
        if (clients.isEmpty()
                || clients.getLast().cluster().roster().epoch() < next.roster().epoch()) {
            networks.add(new Network(next));
            clients.add(networks.getLast().client());
        }
        return clients.getLast();
    }
}
