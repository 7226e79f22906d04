package gavel.client;

import gavel.crypto.sign.SigningKey;
import gavel.protocol.api.Pass;
import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Ends one cluster's log for good, and carries its final state to the next. Each step is safe to repeat. */
public final class Handover {
    private static final int STATUS_PATIENCE_S = 10;
    private static final int RETRY_MS = 200;

    private final Client old;
    private final SigningKey oldKey;
    private final Client heir;
    private final Exchange heirsExchange;

    /** Each key is the exchange's in that cluster. */
    public Handover(Client old, SigningKey oldKey, Client heir, SigningKey heirsKey) {
        this.old = old;
        this.oldKey = oldKey;
        this.heir = heir;
        this.heirsExchange = heir.exchange(heirsKey);
    }

    /** The outcome is the first refusal, or else that of the last step. No auction may be unsettled. */
    public CompletableFuture<Outcome> run() {
        Exchange exchange = old.exchange(oldKey);
        var ordered = Futures.then(heirIsRunning(), _ -> exchange.order(Instruction.HandOver.to(heir.cluster())));
        return Futures.then(ordered, outcome -> {
            // A log that has ended takes no order, not even a repeat. Its final state says who inherits.
            boolean refused = outcome instanceof Outcome.Refused(Refusal why, var _) && why != Refusal.HANDED_OVER;
            return refused
                    ? CompletableFuture.completedFuture(outcome)
                    : Futures.then(finalState(1), last -> bequeath(last, 0));
        });
    }

    /** A handover cannot be undone, so one to a cluster that never starts would strand every balance. */
    private CompletableFuture<List<Boolean>> heirIsRunning() {
        return Futures.all(IntStream.range(0, heir.cluster().shards())
                .mapToObj(this::requireRunning)
                .toList());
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

    /** Takes each validator's word in turn on where the log ends, until a certified checkpoint bears one out. */
    private CompletableFuture<CertifiedCheckpoint> finalState(int validator) {
        var found = old.reader()
                .status(validator, 0)
                .orTimeout(STATUS_PATIENCE_S, TimeUnit.SECONDS)
                .thenCompose(status -> old.archive().checkpoint(status.logHeight()))
                .thenApply(last -> Optional.of(last)
                        .filter(_ -> last.checkpoint().successor().isPresent()))
                .exceptionallyAsync(
                        _ -> Optional.empty(), CompletableFuture.delayedExecutor(RETRY_MS, TimeUnit.MILLISECONDS));
        return Futures.then(
                found,
                last -> last.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> finalState(validator % old.cluster().size() + 1)));
    }

    private CompletableFuture<Outcome> bequeath(CertifiedCheckpoint last, int page) {
        Pass pass = Pass.sign(old.cluster(), oldKey, Times.nowNs());
        var ordered = Futures.then(
                old.archive().page(last.checkpoint(), page, pass),
                bytes -> heirsExchange.order(new Instruction.Inherit(
                        old.cluster().roster(), old.cluster().key(), last, page, bytes)));
        return Futures.then(
                ordered,
                outcome -> page + 1 == last.checkpoint().pages().size() || outcome instanceof Outcome.Refused
                        ? CompletableFuture.completedFuture(outcome)
                        : bequeath(last, page + 1));
    }
}
