package gavel.client;

import gavel.client.ask.Inquiry;
import gavel.client.bidding.Certificates;
import gavel.client.bidding.Flaws;
import gavel.client.clock.ClusterClock;
import gavel.client.net.Call;
import gavel.client.net.Identity;
import gavel.client.net.Links;
import gavel.client.net.Loop;
import gavel.client.net.Reply;
import gavel.client.read.AuditReader;
import gavel.client.read.Listings;
import gavel.client.read.QuestionSignatures;
import gavel.client.read.RollReader;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.Move;
import gavel.protocol.api.Pass;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Urls;
import gavel.wire.Digest;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/**
 * One party's own connections to the cluster. It is thread-safe and no method blocks. Futures complete on the library's
 * threads, so never block in a callback. Cancelling a future ends the retries behind it.
 */
public final class Client implements AutoCloseable {
    private static final int NEWS_WITHIN_S = 2;

    public final QuestionSignatures questionSignatures = new QuestionSignatures();

    final Listings listings = new Listings(this);

    private final Network network;
    private final Loop loop;
    private final int connections;
    private final Map<Integer, Links> links = new ConcurrentHashMap<>(2);
    private final Reader reader;
    private final ClusterClock clock;
    private final RollReader rolls;
    private final Placements placements;

    private final AtomicBoolean askingTheWay = new AtomicBoolean();
    private volatile boolean closed;

    Client(Network network, Loop loop, int connections) {
        this.network = network;
        this.loop = loop;
        this.connections = connections;
        this.reader = new Reader(this, new Credential.None(), Optional.empty());
        this.clock = new ClusterClock(this);
        this.rolls = new RollReader(this);
        this.placements = new Placements(this, network);
    }

    public Cluster cluster() {
        return network.cluster();
    }

    /**
     * Opens the standing connections to a shard, and keeps them open, so that no bid waits for a handshake. It is
     * optional, and completes once each was tried.
     */
    public CompletableFuture<Void> connect(int shard) {
        CompletableFuture<Void> tried = new CompletableFuture<>();
        loop.execute(() -> {
            var _ = links(shard).keepOpen().thenAccept(tried::complete);
        });
        return tried;
    }

    /**
     * Has every connection to an account's shard prove, from now on, that it is that account's. A validator that is full
     * never closes such a connection for a stranger's. It is optional, and a {@code Trader} does it by itself. A client
     * for many accounts needs it for any one of them in each shard.
     */
    public void identify(String account, SigningKey key) {
        int shard = cluster().shardOf(account);
        loop.execute(() -> links(shard).identify(new Identity(cluster(), account, key)));
    }

    /**
     * The way to bid in one auction for the accounts of one shard ({@link Placements#of}). Keep it: it puts entries
     * that are sent together into one request.
     */
    public Bidding bidding(Digest auction, long closeNs, int shard) {
        return new Bidding(this, auction, closeNs, shard);
    }

    public Reader reader() {
        return reader;
    }

    public Placements placements() {
        return placements;
    }

    public RollReader rolls() {
        return rolls;
    }

    public ClusterClock clock() {
        return clock;
    }

    /** What an auditor reads. */
    public AuditReader auditReader() {
        return new AuditReader(this);
    }

    /** The exchange's orders, signed with its key. */
    public Exchange exchange(SigningKey key) {
        return new Exchange(this, key);
    }

    public Orders orders() {
        return new Orders(this);
    }

    @Override
    public void close() {
        closed = true;
        loop.execute(() -> links.values().forEach(Links::close));
    }

    /** Runs the action on the library's thread, unless the client is closed by then. */
    void after(long delayNs, Runnable action) {
        var _ = loop.after(delayNs, () -> {
            if (!closed) {
                action.run();
            }
        });
    }

    /** A {@link #call} for one who asks a whole shard. If it fails, and the others' replies bring news of moves, it is repeated. */
    public CompletableFuture<Reply> find(int validator, int shard, Call call) {
        Links links = links(shard);
        List<Move> known = links.moves();
        CompletableFuture<Reply> first = call(validator, shard, call);
        return first.exceptionallyCompose(_ -> links.movesHeard()
                .completeOnTimeout(false, NEWS_WITHIN_S, TimeUnit.SECONDS)
                .thenCompose(_ -> links.moves().equals(known) ? first : call(validator, shard, call)));
    }

    /** One request to one process, which is repeated only if its connection turns out to be dead. */
    public CompletableFuture<Reply> call(int validator, int shard, Call call) {
        if (!cluster().has(validator)) {
            throw new IllegalArgumentException(
                    "validators are numbered 1 to " + cluster().size() + ", not " + validator);
        }
        Links links = links(shard);
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        loop.execute(() -> {
            var _ = links.to(validator).call(call).whenComplete((answer, cause) -> {
                if (cause == null) {
                    reply.complete(answer);
                } else {
                    reply.completeExceptionally(new ClusterException(
                            false, "validator " + validator + " did not answer: " + cause.getMessage()));
                }
            });
        });
        return reply;
    }

    /**
     * Makes an inquiry that needs a pass. Validators take a pass only near their own time, so if they refuse its date, it
     * asks them the time and inquires again.
     */
    public <T> CompletableFuture<T> withPass(Call call, SigningKey key, Function<Call, CompletableFuture<T>> inquiry) {
        Function<Long, CompletableFuture<T>> dated = nowNs -> inquiry.apply(withPass(call, key, nowNs));
        return Futures.orElse(
                dated.apply(clock.guessNs()),
                failure -> failure instanceof ClusterException it && it.isAboutPass(),
                () -> Futures.then(clock.estimateAgainNs(), dated));
    }

    /** The call with a pass that is dated by the best guess at the validators' time. */
    Call withPass(Call call, SigningKey key) {
        return withPass(call, key, clock.guessNs());
    }

    private Call withPass(Call call, SigningKey key, long nowNs) {
        return call.authorized(Pass.sign(cluster(), key, nowNs).header());
    }

    public Links links(int shard) {
        Objects.checkIndex(shard, cluster().roster().addressedShards());
        return links.computeIfAbsent(
                shard,
                _ -> new Links(cluster(), network.dialer(), loop, shard, connections, () -> closed, clock::guessNs)
                        .whenOutOfReach(() -> askTheWayTo(shard)));
    }

    /** Every process knows the moves of all shards. One question at a time, or two shards that are down would prompt each other's for ever. */
    private void askTheWayTo(int shard) {
        int other = shard == 0 ? 1 : 0;
        if (other < cluster().shards() && askingTheWay.compareAndSet(false, true)) {
            var _ = new Inquiry<>(this, other, Call.get(Urls.MOVES), reply -> reply.as(Replies.Moves.class))
                    .lasting(_ -> true)
                    .agreed(_ -> true)
                    .thenAcceptAsync(links(shard)::learnElsewhere, loop)
                    .whenCompleteAsync((_, _) -> askingTheWay.set(false), loop);
        }
    }

    public Flaws flaws() {
        return network.flaws();
    }

    public Certificates certificates() {
        return network.certificates();
    }
}
