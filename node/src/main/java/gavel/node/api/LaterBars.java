package gavel.node.api;

import gavel.client.Client;
import gavel.client.Network;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Replies;
import gavel.protocol.ledger.Account;
import gavel.protocol.ledger.ExchangeKeys;
import gavel.protocol.ledger.Ledger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A log that was handed over hears of no later key, revocation or suspension. So before it lets a key read anything private, its
 * process asks the cluster that has the accounts now, as any client would. Thread-safe.
 */
final class LaterBars implements AutoCloseable {
    private final Backend backend;
    private final List<Network> networks = new ArrayList<>();

    /** Of the successors that are known, in order. */
    private final List<Client> clients = new ArrayList<>();

    /** Anyone can make a key, so few questions about unknown ones go to the present cluster at once. */
    private final Semaphore strangers = new Semaphore(8);

    private CompletableFuture<?> lastQuestion = CompletableFuture.completedFuture(true);
    private @Nullable CompletableFuture<ExchangeKeys> nextQuestion;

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

    /** Gives {@code step} the exchange's keys as they are now. Both run on the core's thread. Without an answer the request fails. */
    void withExchangeKeys(Request request, Consumer<ExchangeKeys> step) {
        Ledger ledger = backend.ledger();
        ExchangeKeys own = ledger.exchangeKeys();
        if (ledger.successor().isEmpty()) {
            step.accept(own);
            return;
        }
        long height = ledger.height();
        backend.slowly(request, () -> answer(request, askForKeys(latest(height), own), step));
    }

    /** One question is under way at a time. Its answer may be older than a request that comes meanwhile, so all those share the next. */
    private synchronized CompletableFuture<ExchangeKeys> askForKeys(Client latest, ExchangeKeys own) {
        if (nextQuestion == null) {
            nextQuestion = lastQuestion.exceptionally(_ -> null).thenComposeAsync(_ -> {
                synchronized (this) {
                    nextQuestion = null;
                }
                return exchangeKeys(latest, own).orTimeout(Limits.LONGEST_WAIT_MS, TimeUnit.MILLISECONDS);
            });
            lastQuestion = nextQuestion;
        }
        return nextQuestion;
    }

    /** Until a cluster has taken over, the keys are those of the one before. */
    private CompletableFuture<ExchangeKeys> exchangeKeys(Client client, ExchangeKeys own) {
        Function<Client, CompletableFuture<ExchangeKeys>> keys =
                it -> it.orders().keys(Optional.empty());
        return client.reader()
                .handover()
                .thenComposeAsync(proof -> proof.isPresent()
                        ? exchangeKeys(follow(proof.get().successor(client.cluster())), own)
                        : client.reader()
                                .awaitsInheritance()
                                .thenCompose(awaits -> awaits
                                        ? before(client)
                                                .map(keys)
                                                .orElseGet(() -> CompletableFuture.completedFuture(own))
                                        : keys.apply(client)));
    }

    private synchronized Optional<Client> before(Client client) {
        return Optional.of(clients.indexOf(client) - 1).filter(at -> at >= 0).map(clients::get);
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
            answer(request, barredKey(client, key).whenComplete((_, _) -> strangers.release(places)), step);
        });
    }

    private <T> void answer(Request request, CompletableFuture<T> asked, Consumer<T> step) {
        var _ = asked.whenComplete((now, failure) -> backend.onCore(request, () -> {
            if (failure != null) {
                throw cannotAsk();
            }
            step.accept(now);
        }));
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
