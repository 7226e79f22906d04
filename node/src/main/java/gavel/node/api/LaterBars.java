package gavel.node.api;

import gavel.client.Client;
import gavel.client.Network;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A log that was handed over hears of no later revocation or suspension. So before it lets a key read an account's affairs, its
 * process asks the cluster that has the accounts now, as any client would. Thread-safe.
 */
final class LaterBars implements AutoCloseable {
    private final Backend backend;
    private final List<Network> networks = new ArrayList<>();

    /** Of the successors that are known, in order. */
    private final List<Client> clients = new ArrayList<>();

    LaterBars(Backend backend) {
        this.backend = backend;
    }

    /** On the core's thread, where {@code step} runs too. Without an answer the request fails. */
    void unlessBarred(Request request, VerifyingKey key, Runnable step) {
        if (backend.ledger().successor().isEmpty()) {
            step.run();
            return;
        }
        long height = backend.ledger().height();
        backend.slowly(request, () -> {
            var _ = isBarred(latest(height), key)
                    .whenComplete((barred, failure) -> backend.onCore(request, () -> {
                        if (failure != null) {
                            throw new Problem(
                                    Problem.Kind.NOT_READY,
                                    "it cannot ask the cluster that has taken over whether this key may still read");
                        }
                        if (barred) {
                            throw new Problem(
                                    Problem.Kind.FORBIDDEN,
                                    "the exchange has revoked this key or suspended its account");
                        }
                        step.run();
                    }));
        });
    }

    @Override
    public synchronized void close() {
        networks.forEach(Network::close);
    }

    private CompletableFuture<Boolean> isBarred(Client client, VerifyingKey key) {
        CompletableFuture<Boolean> there = client.reader().isBarred(key);
        return client.reader()
                .handover()
                .thenComposeAsync(proof -> proof.map(
                                signed -> isBarred(follow(signed.successor(client.cluster())), key))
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
