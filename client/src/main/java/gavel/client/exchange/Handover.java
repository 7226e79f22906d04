package gavel.client.exchange;

import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Credential;
import gavel.client.Futures;
import gavel.client.ask.Inquiry;
import gavel.client.net.Call;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Urls;
import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.ledger.Draft;
import gavel.protocol.ledger.HandoverProof;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.wire.Digest;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Ends one cluster's log for good, and carries its final state to the next. Each step is safe to repeat. */
public final class Handover {
    private static final int STATUS_PATIENCE_S = 10;
    private static final int RETRY_MS = 200;

    private final Client old;
    private final SigningKey oldKey;
    private final Client heir;
    private final SigningKey heirsKey;

    /** Takes each cluster with its key.
     *
     * @param oldKey the root. Any key will do once the root has signed a {@link #draft}
     * @param heirsKey the one in the next cluster's roster */
    public Handover(Client old, SigningKey oldKey, Client heir, SigningKey heirsKey) {
        if (!heirsKey.verifyingKey().equals(heir.cluster().roster().exchange())) {
            throw new IllegalArgumentException(
                    "this is not the exchange's key in the next cluster's file: give that one as --next-key");
        }
        this.old = old;
        this.oldKey = oldKey;
        this.heir = heir;
        this.heirsKey = heirsKey;
    }

    /**
     * The outcome is the first refusal, or else that of the last step. No auction may be unsettled. It fails with a
     * {@link ClusterException}, having changed nothing, if either cluster is bound to a third. The heir's roster binds it.
     */
    public CompletableFuture<Outcome> run() {
        return run(() -> Futures.then(
                recall(),
                recalled -> recalled instanceof Outcome.Refused
                        ? CompletableFuture.completedFuture(recalled)
                        : old.exchange(oldKey).order(Instruction.HandOver.to(heir.cluster()))));
    }

    /** The same with a {@link #draft} that the root has signed. */
    public CompletableFuture<Outcome> run(Order signed) {
        if (!HandoverProof.named(signed.instruction())
                .map(Cluster::id)
                .equals(Optional.of(heir.cluster().id()))) {
            throw new IllegalArgumentException(
                    "the order does not hand over to cluster " + heir.cluster().id());
        }
        return run(() -> old.orders().send(signed));
    }

    /** For a root of several keys: the order that ends the old log, after the same checks. */
    public CompletableFuture<Draft> draft() {
        return Futures.then(
                Futures.then(Futures.then(heirIsRunning(), _ -> heirIsFit()), _ -> recall()),
                _ -> old.orders().draft(Instruction.HandOver.to(heir.cluster())));
    }

    private CompletableFuture<Outcome> run(Supplier<CompletableFuture<Outcome>> order) {
        if (heir.cluster().roster().epoch() != old.cluster().roster().epoch() + 1) {
            return CompletableFuture.completedFuture(new Outcome.Refused(Refusal.BAD_SUCCESSOR, ""));
        }
        return Futures.then(
                Futures.then(heirIsRunning(), _ -> finalState(old)),
                last -> last.map(this::bequeath).orElseGet(() -> end(order)));
    }

    private CompletableFuture<List<Boolean>> heirIsRunning() {
        if (heir.cluster().roster().predecessor().isPresent()
                && !heir.cluster().roster().succeeds(old.cluster())) {
            return CompletableFuture.failedFuture(new ClusterException(
                    true,
                    "the next cluster was made to take over from cluster %s, and this is cluster %s, so nothing was done"
                            .formatted(
                                    heir.cluster().roster().predecessor().get(),
                                    old.cluster().id())));
        }
        // A handover cannot be undone, so one to a cluster that never starts would strand every balance.
        return Futures.all(IntStream.range(0, heir.cluster().shards())
                .mapToObj(this::requireRunning)
                .toList());
    }

    private CompletableFuture<Boolean> heirIsFit() {
        if (heir.cluster().roster().predecessor().isEmpty()) {
            throw new ClusterException(
                    true,
                    "the next cluster's roster names no predecessor, so another cluster could take its place, and nothing"
                            + " was done: make the roster again with 'gavel validator roster --after', and hold a new ceremony");
        }
        return Futures.then(heirHasTheRules(), _ -> heirIsAccepted());
    }

    private CompletableFuture<Outcome> end(Supplier<CompletableFuture<Outcome>> order) {
        return Futures.then(Futures.then(heirIsFit(), _ -> order.get()), outcome -> {
            // A log that has ended takes no order, not even a repeat. Its final state says who inherits.
            boolean refused = outcome instanceof Outcome.Refused && !outcome.isRefused(Refusal.HANDED_OVER);
            return refused
                    ? CompletableFuture.completedFuture(outcome)
                    : Futures.then(awaitFinalState(), this::bequeath);
        });
    }

    /** A second cluster that took over under 2.0.0 has its predecessor's names only in its log, which does not pass on. */
    private CompletableFuture<Outcome> recall() {
        return old.cluster().roster().epoch() == 2
                ? old.exchange(oldKey).recall(List.of())
                : CompletableFuture.completedFuture(new Outcome.Repeated());
    }

    /** A handover to a cluster that cannot read the final state would strand every balance too. */
    private CompletableFuture<Boolean> heirHasTheRules() {
        if (heir.cluster().roster().rules() == Edition.NEWEST) {
            return CompletableFuture.completedFuture(true);
        }
        return Futures.then(
                rules(old),
                needed -> Futures.map(rules(heir), rules -> {
                    if (!rules.has(needed)) {
                        throw new ClusterException(
                                false,
                                "the next cluster has older rules than this one, so nothing was done: upgrade all its validators first");
                    }
                    return true;
                }));
    }

    /** Otherwise the order would wait in the validators, with no answer. */
    private CompletableFuture<Boolean> heirIsAccepted() {
        Digest next = heir.cluster().id();
        return Futures.map(old.orders().acceptances(next), said -> {
            int accepting = Collections.frequency(said, true);
            if (accepting < old.cluster().quorum()) {
                throw new ClusterException(
                        old.cluster().size() - Collections.frequency(said, false)
                                < old.cluster().quorum(),
                        "only %d of this cluster's validators said that they accept the next one, and %d must, so nothing was done. Each administrator who agrees runs: gavel validator accept CONFIG %s"
                                .formatted(accepting, old.cluster().quorum(), next));
            }
            return true;
        });
    }

    private static CompletableFuture<Edition> rules(Client client) {
        return new Inquiry<>(
                        client,
                        0,
                        Call.get(Urls.RULES),
                        reply -> reply.as(Replies.Rules.class).edition())
                .agreed();
    }

    private CompletableFuture<Boolean> requireRunning(int shard) {
        var answers = IntStream.rangeClosed(1, heir.cluster().size())
                .mapToObj(validator -> heir.reader()
                        .status(validator, shard)
                        .thenApply(status -> status.ready()
                                && status.cluster().equals(heir.cluster().id()))
                        .orTimeout(STATUS_PATIENCE_S, TimeUnit.SECONDS)
                        .exceptionally(_ -> false))
                .toList();
        return Futures.map(Futures.all(answers), all -> {
            long ready = all.stream().filter(Boolean::booleanValue).count();
            if (ready < heir.cluster().quorum()) {
                throw new ClusterException(
                        false,
                        "shard %d of the next cluster has %d validators ready and needs %d, so nothing was done"
                                .formatted(shard, ready, heir.cluster().quorum()));
            }
            return true;
        });
    }

    /** Asks every validator once. The final state proves itself, so one is enough, and the rest may have retired. */
    public static CompletableFuture<Optional<CertifiedCheckpoint>> finalState(Client old) {
        CompletableFuture<Optional<CertifiedCheckpoint>> found = new CompletableFuture<>();
        var asked = IntStream.rangeClosed(1, old.cluster().size())
                .mapToObj(validator -> old.reader()
                        .finalState(validator)
                        .orTimeout(STATUS_PATIENCE_S, TimeUnit.SECONDS)
                        .exceptionally(_ -> Optional.empty())
                        .thenApply(last -> last.isPresent() && found.complete(last)))
                .toList();
        var _ = Futures.all(asked).thenRun(() -> found.complete(Optional.empty()));
        return found;
    }

    /** A quorum certifies it a moment after the last block. */
    private CompletableFuture<CertifiedCheckpoint> awaitFinalState() {
        return Futures.then(
                Futures.then(pause(), _ -> finalState(old)),
                last -> last.map(CompletableFuture::completedFuture).orElseGet(this::awaitFinalState));
    }

    private CompletableFuture<Outcome> bequeath(CertifiedCheckpoint last) {
        Digest successor = last.checkpoint().successor().orElseThrow();
        if (!successor.equals(heir.cluster().id())) {
            throw new ClusterException(
                    true, "this cluster has handed over to cluster " + successor + ", and no other can take over");
        }
        // With the last page, an inherited root takes the place of the heir's key.
        CompletableFuture<Outcome> inherited = Futures.map(
                Futures.then(
                        heir.reader().awaitsInheritance(),
                        awaits ->
                                awaits || heir.cluster().roster().predecessor().isEmpty()
                                        ? bequeath(last, 0)
                                        : CompletableFuture.completedFuture(new Outcome.Repeated())),
                outcome -> outcome.isRefused(Refusal.NOT_PERMITTED) || outcome.isRefused(Refusal.TOO_FEW_OF_THE_ROOT)
                        ? new Outcome.Repeated()
                        : outcome);
        return Futures.then(inherited, outcome -> Futures.map(spread(), _ -> outcome));
    }

    /** The old validators may retire once the handover ends, so each that answers first gets time to learn the final state. */
    private CompletableFuture<List<Boolean>> spread() {
        long untilNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(STATUS_PATIENCE_S);
        return Futures.all(IntStream.rangeClosed(1, old.cluster().size())
                .mapToObj(validator -> learns(validator, untilNs)
                        .orTimeout(STATUS_PATIENCE_S, TimeUnit.SECONDS)
                        .exceptionally(_ -> false))
                .toList());
    }

    private CompletableFuture<Boolean> learns(int validator, long untilNs) {
        return Futures.then(
                old.reader().finalState(validator),
                last -> last.isPresent() || System.nanoTime() - untilNs >= 0
                        ? CompletableFuture.completedFuture(last.isPresent())
                        : Futures.then(pause(), _ -> learns(validator, untilNs)));
    }

    private static CompletableFuture<Boolean> pause() {
        return new CompletableFuture<Boolean>().completeOnTimeout(true, RETRY_MS, TimeUnit.MILLISECONDS);
    }

    private CompletableFuture<Outcome> bequeath(CertifiedCheckpoint last, int page) {
        var ordered = Futures.then(
                Futures.orElse(
                        old.auditReader().page(last.checkpoint(), page, new Credential.Key(oldKey)),
                        failure -> failure instanceof ClusterException
                                && !oldKey.verifyingKey().equals(heirsKey.verifyingKey()),
                        () -> old.auditReader().page(last.checkpoint(), page, new Credential.Key(heirsKey))),
                bytes -> heir.exchange(heirsKey)
                        .order(new Instruction.Inherit(
                                old.cluster().roster(), old.cluster().key(), last, page, bytes)));
        return Futures.then(
                ordered,
                outcome -> page + 1 == last.checkpoint().pages().size() || outcome instanceof Outcome.Refused
                        ? CompletableFuture.completedFuture(outcome)
                        : bequeath(last, page + 1));
    }
}
