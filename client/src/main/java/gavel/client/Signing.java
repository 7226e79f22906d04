package gavel.client;

import gavel.client.ask.Inquiry;
import gavel.client.net.Call;
import gavel.client.net.Reply;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.api.Pass;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Urls;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import java.util.Collections;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Makes orders of one key's instructions, and gives them. With a quorum it signs the log's exact height, so that the outcome ends every
 * earlier attempt. Without one it signs an urgent instruction once, and a repeat sends the same bytes. Thread-safe.
 */
final class Signing {
    private static final int PATIENCE_S = 2;

    private final Client client;
    private final Cluster cluster;
    private final Orders orders;
    private final SigningKey key;
    private final UndecidedOrders undecided;

    Signing(Client client, SigningKey key, UndecidedOrders undecided) {
        this.client = client;
        this.cluster = client.cluster();
        this.orders = client.orders();
        this.key = key;
        this.undecided = undecided;
    }

    CompletableFuture<Outcome> withQuorum(Instruction instruction) {
        return withQuorum(instruction, () -> CompletableFuture.completedFuture(true));
    }

    /** What {@code check} reads is no older than the signed height, so any later order on the topic overtakes this one. */
    CompletableFuture<Outcome> withQuorum(Instruction instruction, Supplier<CompletableFuture<?>> check) {
        return Futures.then(
                orders.height(),
                height -> Futures.then(
                        Futures.then(check.get(), _ -> dateOrOwnNs()),
                        nowNs -> orders.send(sign(nowNs, new Order.After(height, instruction)))));
    }

    /** Gives the order to every validator, so that they hold it even while they lack a quorum. */
    UrgentOrder urgently(Instruction instruction) {
        // A cancellation's date is compared with no close, so it need not wait for the validators' clocks.
        CompletableFuture<Long> dated = instruction instanceof Instruction.Cancel
                ? dateOrOwnNs()
                : client.clock().dateNs();
        CompletableFuture<Long> proved = provedHeight();
        CompletableFuture<Optional<Long>> exact = orders.heightOrFailure()
                .orTimeout(PATIENCE_S, TimeUnit.SECONDS)
                .handle((height, _) -> Optional.ofNullable(height));
        CompletableFuture<UrgentOrder> given = Futures.then(
                exact,
                height -> height.map(it -> Futures.map(
                                dated, nowNs -> orders.sendUrgently(sign(nowNs, urgentAt(it, instruction)))))
                        .orElseGet(() -> Futures.then(
                                proved,
                                least -> Futures.then(
                                        dated, nowNs -> once(nowNs, new Order.AtLeast(least, instruction))))));
        CompletableFuture<UrgentOrder.Holders> holders = given.thenApply(Optional::of)
                .completeOnTimeout(Optional.empty(), 2 * PATIENCE_S + Orders.HOLDER_PATIENCE_S, TimeUnit.SECONDS)
                .thenCompose(inTime -> inTime.map(UrgentOrder::holders)
                        .orElseGet(() -> CompletableFuture.completedFuture(new UrgentOrder.Holders(0, 0))));
        UrgentOrder sent = new UrgentOrder(Futures.then(given.copy(), UrgentOrder::outcome), holders);
        var _ = given.whenComplete((order, _) -> {
            proved.cancel(false);
            dated.cancel(false);
            if (order != null) {
                var _ = sent.outcome().whenComplete((_, _) -> order.outcome().cancel(false));
            }
        });
        var _ = CompletableFuture.allOf(sent.outcome(), sent.holders()).whenComplete((_, _) -> given.cancel(false));
        return sent;
    }

    /** A validator does not hold an earlier attempt if that is decided, or if an order that came after it would undo it. */
    private CompletableFuture<UrgentOrder> once(long nowNs, Order.AtLeast content) {
        Order fresh = Order.sign(cluster, key, nowNs, content);
        Order first = undecided.firstAttempt(fresh);
        if (first.subject().equals(fresh.subject())) {
            return CompletableFuture.completedFuture(orders.sendUrgently(fresh));
        }
        return Futures.map(orders.holders(first), holders -> {
            if (holders.holding() == 0 || holders.holding() < holders.answered()) {
                undecided.replace(fresh);
                return orders.sendUrgently(fresh);
            }
            // The ledger would give these bytes their first outcome, even if a later order had undone that.
            return new UrgentOrder(
                    Futures.then(orders.send(first), _ -> withQuorum(content.instruction())),
                    CompletableFuture.completedFuture(holders));
        });
    }

    /** A quorum tells its height before it has logged the orders that it holds, and an earlier one of these kinds would then outrank this. */
    private static Order.Content urgentAt(long exactHeight, Instruction instruction) {
        return instruction instanceof Instruction.Amend || instruction instanceof Instruction.Revoke
                ? new Order.AtLeast(exactHeight, instruction)
                : new Order.After(exactHeight, instruction);
    }

    private Order sign(long nowNs, Order.Content content) {
        Order order = Order.sign(cluster, key, nowNs, content);
        undecided.forget(order.instruction());
        return order;
    }

    /** Orders that were signed without a quorum rank by date against all others, so every date is by the validators' clocks. */
    private CompletableFuture<Long> dateOrOwnNs() {
        return client.clock().dateNs().completeOnTimeout(client.clock().guessNs(), PATIENCE_S, TimeUnit.SECONDS);
    }

    /**
     * The highest that a validator in reach can prove, or that of the first to come back. A liar cannot raise it.
     */
    private CompletableFuture<Long> provedHeight() {
        Call call = Call.get(Urls.CANCELLATIONS);
        Function<Reply, Long> read = reply -> reply.as(Replies.LatestCommit.class)
                .commit()
                .map(commit -> Reader.verified(commit, commit.verify(cluster)).height())
                .orElse(0L);
        return Futures.then(
                orders.askEach(client.withPass(call, key), read, PATIENCE_S),
                heights -> heights.isEmpty()
                        ? firstToAnswer(call, read)
                        : CompletableFuture.completedFuture(Collections.max(heights)));
    }

    /** An outage may outlast a pass. */
    private <T> CompletableFuture<T> firstToAnswer(Call call, Function<Reply, T> read) {
        return Futures.orElse(
                client.withPass(
                                call,
                                key,
                                shown -> new Inquiry<>(client, 0, shown, read)
                                        .patiently()
                                        .proven())
                        .orTimeout(Pass.LIFE.toSeconds() / 2, TimeUnit.SECONDS),
                TimeoutException.class::isInstance,
                () -> firstToAnswer(call, read));
    }
}
