package gavel.client;

import gavel.client.ask.Figures;
import gavel.client.ask.Inquiry;
import gavel.client.net.Call;
import gavel.client.net.Reply;
import gavel.protocol.Cluster;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Urls;
import gavel.protocol.ledger.Draft;
import gavel.protocol.ledger.ExchangeKeys;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.ledger.SignedHeight;
import gavel.protocol.log.OrderReply;
import gavel.wire.Digest;
import gavel.wire.MalformedException;
import gavel.wire.Wire;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;

/** What the exchange can do with no key at hand: draft an order for others to sign, and send a signed one. Thread-safe. */
public final class Orders {
    static final int HOLDER_PATIENCE_S = 4;
    private static final int ACCEPTANCE_PATIENCE_S = 8;

    private record Said(Outcome outcome, boolean proven) {}

    private final Client client;
    private final Cluster cluster;

    Orders(Client client) {
        this.client = client;
        this.cluster = client.cluster();
    }

    /** Who may sign what. */
    public CompletableFuture<ExchangeKeys> keys(Optional<Doubt> doubt) {
        return new Inquiry<>(client, 0, Call.get(Urls.EXCHANGE_KEYS), reply -> reply.as(ExchangeKeys.class))
                .despite(doubt)
                .agreed();
    }

    /** One with no signature yet, and with the proof of its height. It waits for a quorum. */
    public CompletableFuture<Draft> draft(Instruction instruction) {
        return Futures.then(heightProof(), proof -> {
            Order.After content = new Order.After(
                    figures(proof.heights(), SignedHeight::height).reached(), instruction);
            return Futures.map(
                    client.clock().dateNs(),
                    nowNs -> new Draft(cluster.id(), nowNs, content, List.of()).provedBy(proof));
        });
    }

    /** Of the log's present height. It waits for a quorum. */
    public CompletableFuture<Draft.HeightProof> heightProof() {
        Inquiry<SignedHeight> asked = new Inquiry<>(client, 0, Call.get(Urls.SIGNED_HEIGHT), (validator, reply) -> {
            SignedHeight signed = reply.as(SignedHeight.class);
            return Reader.verified(signed, signed.validator() == validator && signed.verify(cluster));
        });
        return Futures.map(
                enough(asked.patiently(), SignedHeight::height),
                heights -> new Draft.HeightProof(cluster.roster(), cluster.key(), heights));
    }

    /** {@link #send} repeats an order's first outcome for ever, so only this says whether that still stands. It waits for a quorum. */
    public CompletableFuture<Replies.Standing> standing(Order order) {
        Call call = Call.get(Urls.order(order.subject()));
        return new Inquiry<>(client, 0, call, reply -> reply.as(Replies.Standing.class))
                .patiently()
                .agreed();
    }

    /** Whether each validator that answers would vote for a handover to this cluster, or for this placement. */
    public CompletableFuture<List<Boolean>> acceptances(Digest next) {
        return askEach(
                Call.get(Urls.acceptance(next)),
                reply -> reply.as(Replies.Acceptance.class).accepted(),
                ACCEPTANCE_PATIENCE_S);
    }

    /** Gives an {@linkplain Instruction#isUrgent urgent} order to every validator, so that they hold it even while they lack a quorum. */
    public UrgentOrder sendUrgently(Order order) {
        return new UrgentOrder(send(order), holders(order));
    }

    /** Sends it until its outcome is certain or the future is cancelled. The same order sent again gets the same outcome. */
    public CompletableFuture<Outcome> send(Order order) {
        Call call = Call.post(Urls.ORDERS, Wire.encode(order));
        return Futures.map(
                new Inquiry<>(client, 0, call, reply -> read(order, reply))
                        .patiently()
                        .provenOrAgreed(Said::proven),
                Orders::certain);
    }

    /** Validators say the same of an order that came too late and of one that they have forgotten. */
    private static Outcome certain(Said said) {
        if (!said.proven() && said.outcome().isRefused(Refusal.TOO_OLD)) {
            throw new ClusterException(
                    false,
                    "the order is dated before all that the ledger remembers, so whether it took effect is not known: check this machine's clock");
        }
        if (!said.proven()
                && said.outcome() instanceof Outcome.Refused refused
                && List.of(Refusal.NO_ROOM, Refusal.TOO_MANY_AUCTIONS).contains(refused.refusal())) {
            // The log has not decided it, and a validator that judged otherwise may have passed it on.
            throw new ClusterException(false, refused.refusal().explanation());
        }
        return said.outcome();
    }

    private Said read(Order order, Reply reply) {
        OrderReply said = reply.as(OrderReply.class);
        if (said.outcome() instanceof Outcome.Refused refused && refused.refusal() == Refusal.BUSY) {
            throw new MalformedException(refused.explanation());
        }
        return said.proof()
                .flatMap(commit -> commit.outcome(cluster, order))
                .map(outcome -> new Said(outcome, true))
                .orElseGet(() -> new Said(said.outcome(), false));
    }

    CompletableFuture<UrgentOrder.Holders> holders(Order order) {
        Call call = Call.post(Urls.CANCELLATIONS, Wire.encode(order));
        return Futures.map(
                askEach(call, reply -> reply.as(Replies.Holding.class).holds(), HOLDER_PATIENCE_S),
                said -> new UrgentOrder.Holders(said.size(), Collections.frequency(said, true)));
    }

    /** What the first shard's processes say in time. */
    <T> CompletableFuture<List<T>> askEach(Call call, Function<Reply, T> read, int seconds) {
        var answers = IntStream.rangeClosed(1, cluster.size())
                .mapToObj(validator -> client.call(validator, 0, call)
                        .thenApplyAsync(reply -> Optional.of(read.apply(reply)))
                        .orTimeout(seconds, TimeUnit.SECONDS)
                        .exceptionally(_ -> Optional.empty()))
                .toList();
        return Futures.map(
                Futures.all(answers),
                all -> all.stream().flatMap(Optional::stream).toList());
    }

    /** The log's, once a quorum is up. */
    CompletableFuture<Long> height() {
        return height(heights().patiently());
    }

    CompletableFuture<Long> heightOrFailure() {
        return height(heights());
    }

    private Inquiry<Long> heights() {
        return new Inquiry<>(
                client,
                0,
                Call.get(Urls.HEIGHT),
                reply -> reply.as(Replies.Height.class).height());
    }

    private CompletableFuture<Long> height(Inquiry<Long> asked) {
        return Futures.map(
                enough(asked, Function.identity()),
                heights -> figures(heights, Function.identity()).reached());
    }

    /** Too high a figure would let an order outlive its repeat, and too low a one would have it refused. */
    private <T> CompletableFuture<List<T>> enough(Inquiry<T> asked, Function<T, Long> height) {
        return asked.until(said -> figures(said, height).isBetweenHonestViews()).agreed(_ -> true);
    }

    private <T> Figures<Long> figures(List<T> said, Function<T, Long> height) {
        return Figures.of(said.stream().map(height), cluster.overlap());
    }
}
