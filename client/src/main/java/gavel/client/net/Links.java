package gavel.client.net;

import gavel.client.policy.ReadPace;
import gavel.client.policy.Redials;
import gavel.client.policy.Routes;
import gavel.client.policy.SilenceWatch;
import gavel.client.policy.Timer;
import gavel.client.policy.Transport;
import gavel.client.policy.Upkeep;
import gavel.protocol.Address;
import gavel.protocol.Cluster;
import gavel.protocol.Move;
import gavel.protocol.api.Replies;
import io.netty.channel.Channel;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** One client's real connections to the processes of one shard, opened as its policy says. It belongs to one {@link Loop}. */
public final class Links implements Transport {
    private static final long SECOND_NS = TimeUnit.SECONDS.toNanos(1);

    private final Dialer dialer;
    private final Loop loop;
    private final int shard;
    private final int standing;
    private final int size;
    private final int liars;
    private final BooleanSupplier closed;
    private final LongSupplier wallNs;
    private final Routes routes;
    private final Upkeep upkeep;
    private final Redials redials;
    private final ReadPace reads;
    private final Map<Integer, Link> links = new HashMap<>();
    private final Map<Integer, Address> dialled = new HashMap<>();
    private final BitSet unreached = new BitSet();
    private final BitSet replied = new BitSet();
    private final CompletableFuture<Boolean> movesHeard = new CompletableFuture<>();
    private Runnable onOutOfReach = () -> {};
    private Optional<Identity> identity = Optional.empty();
    private final AtomicLong requests = new AtomicLong();
    private final AtomicLong pings = new AtomicLong();
    private final AtomicLong connections = new AtomicLong();

    /** @param wallNs the validators' time, as far as it is known, since that says how near a close is */
    public Links(
            Cluster cluster,
            Dialer dialer,
            Loop loop,
            int shard,
            int standing,
            BooleanSupplier closed,
            LongSupplier wallNs) {
        this.wallNs = wallNs;
        this.dialer = dialer;
        this.loop = loop;
        this.closed = closed;
        this.shard = shard;
        this.standing = standing;
        this.size = cluster.size();
        this.liars = cluster.overlap() - 1;
        this.routes = new Routes(cluster, this);
        this.reads = new ReadPace(routes);
        this.upkeep = new Upkeep(routes, standing);
        this.redials = new Redials(this);
    }

    /** Before it is used: what to do each time that the dialling of every process has failed, with no success between. */
    public Links whenOutOfReach(Runnable action) {
        onOutOfReach = action;
        return this;
    }

    public Loop loop() {
        return loop;
    }

    /** How many connections it keeps when no close is near. */
    public int standing() {
        return standing;
    }

    public Routes routes() {
        return routes;
    }

    public ReadPace reads() {
        return reads;
    }

    /** Whether a request to this validator would need no handshake. */
    public boolean isOpen(int validator) {
        return links.containsKey(validator) && links.get(validator).isOpen();
    }

    /** How many it has written, pings aside. Any thread may ask for this and the next two. */
    public long requests() {
        return requests.get();
    }

    public long pings() {
        return pings.get();
    }

    /** How many it has dialled. */
    public long connections() {
        return connections.get();
    }

    /** Proves an account on the open connections, and on every later one. */
    public void identify(Identity account) {
        identify(account, 0);
    }

    /** The same, but for a validator that has had proof already. */
    public void identify(Identity account, int except) {
        if (identity.filter(account::hasKeyOf).isEmpty()) {
            identity = Optional.of(account);
            List.copyOf(links.values()).stream()
                    .filter(link -> link.isOpen() && link.validator() != except)
                    .forEach(account::proveOn);
        }
    }

    /** Opens the standing connections, and from now on replaces those that end. Completes once each was tried. */
    public CompletableFuture<Void> keepOpen() {
        upkeep.keepOpen();
        return CompletableFuture.allOf(links.values().stream().map(Link::tried).toArray(CompletableFuture<?>[]::new));
    }

    /** Has spare connections open by the time of an auction's close. */
    public void expect(long closeNs) {
        upkeep.expect(closeNs);
    }

    /** Every validator in the order to ask: those already connected, then others at random, then those that failed. */
    public List<Integer> preference() {
        return routes.preference();
    }

    /** Those that it has heard of in this shard. */
    public List<Move> moves() {
        return dialer.moves().inShard(shard);
    }

    /** Completes once more validators than may lie have replied, since the moves come with a connection's first reply. For any thread. */
    public CompletableFuture<Boolean> movesHeard() {
        return movesHeard.copy();
    }

    /** Takes what so many processes of another shard have said. */
    public void learnElsewhere(List<Replies.Moves> said) {
        said.forEach(it -> learn(it.moves()));
        movesHeard.complete(true);
    }

    public Link to(int validator) {
        routes.use(validator);
        return Objects.requireNonNull(links.get(validator));
    }

    /**
     * Returns how many of these validators, beyond all that may lie, are in the middle of a reply. If any are, it is the
     * line that is slow, and their connections get more time. Liars alone gain nothing by trickling.
     */
    public int awaitHonestReplies(List<Integer> validators) {
        List<Link> receiving = validators.stream()
                .map(links::get)
                .filter(Objects::nonNull)
                .filter(Link::isReceiving)
                .toList();
        if (receiving.size() <= liars) {
            return 0;
        }
        for (Link link : receiving) {
            link.stir();
            routes.onReceiving(link.validator());
        }
        return receiving.size() - liars;
    }

    public boolean isReceivingFromAny(List<Integer> validators) {
        return validators.stream().map(links::get).anyMatch(link -> link != null && link.isReceiving());
    }

    /** Ends the connections of a client that is closed. */
    public void close() {
        List.copyOf(links.values()).forEach(Link::close);
    }

    @Override
    public long monotonicNs() {
        return System.nanoTime();
    }

    @Override
    public long wallNs() {
        return wallNs.getAsLong();
    }

    @Override
    public RandomGenerator random() {
        return ThreadLocalRandom.current();
    }

    @Override
    public Timer after(long delayNs, Runnable action) {
        return loop.after(delayNs, action);
    }

    @Override
    public boolean isClosed() {
        return closed.getAsBoolean();
    }

    @Override
    public void dial(int validator) {
        var _ = link(validator, connect(validator));
        upkeep.start();
    }

    @Override
    public void ping(int validator) {
        Objects.requireNonNull(links.get(validator)).ping();
    }

    @Override
    public void hangUp(int validator) {
        Objects.requireNonNull(links.remove(validator)).close();
    }

    /** A client with one connection gives one instruction, which a probe would only delay. */
    Optional<DatagramPort> portBeside(Channel connection) {
        return standing > 1 ? dialer.portBeside(connection) : Optional.empty();
    }

    Redials redials() {
        return redials;
    }

    long bytesOnTheirWay() {
        return links.values().stream().mapToLong(Link::bytesOnTheirWay).sum();
    }

    boolean isLineFull() {
        return links.values().stream()
                        .filter(link -> link.isReceiving(SECOND_NS))
                        .count()
                > liars;
    }

    CompletableFuture<SilenceWatch.Rival> dialRivalOf(Link silent) {
        return connect(silent.validator()).thenApply(channel -> new SilenceWatch.Rival() {
            @Override
            public void takeOver() {
                if (channel.isActive()) {
                    silent.yieldTo(link(silent.validator(), CompletableFuture.completedFuture(channel)));
                    links.values().forEach(Link::suspect);
                }
            }

            @Override
            public void close() {
                var _ = channel.close();
            }
        });
    }

    void opened(Link link) {
        if (isCurrent(link)) {
            routes.onOpened(link.validator());
            identity.ifPresent(account -> account.proveOn(link));
        }
    }

    void wrote(boolean isPing) {
        (isPing ? pings : requests).incrementAndGet();
    }

    /** Leaves the machines that no longer run their processes, which may never answer. */
    void learn(List<Move> offered) {
        var _ = dialer.moves().learn(offered);
        for (Link link : List.copyOf(links.values())) {
            Address address = dialer.moves().address(link.validator(), shard);
            if (!dialled.getOrDefault(link.validator(), address).equals(address)) {
                link.leave();
            }
        }
    }

    void replied(int validator) {
        if (!movesHeard.isDone()) {
            replied.set(validator);
            if (replied.cardinality() > liars) {
                // After the rest of this packet.
                loop.execute(() -> movesHeard.complete(true));
            }
        }
    }

    void ponged(Link link) {
        if (isCurrent(link)) {
            routes.onPong(link.validator());
        }
    }

    void forget(Link link) {
        if (links.remove(link.validator(), link)) {
            routes.onEnded(link.validator());
        }
    }

    private CompletableFuture<Channel> connect(int validator) {
        CompletableFuture<Channel> opened = new CompletableFuture<>();
        routes.dials()
                .request(
                        validator,
                        dial -> {
                            var _ = handshake(validator).whenComplete((channel, failure) -> {
                                if (failure == null) {
                                    opened.complete(channel);
                                } else {
                                    opened.completeExceptionally(failure);
                                }
                                loop.execute(() -> {
                                    dial.ended(failure == null);
                                    tried(validator, failure == null);
                                });
                            });
                        },
                        () -> opened.completeExceptionally(new IOException(
                                "it was not dialled, since the cluster is too busy for more connections")));
        return opened;
    }

    private void tried(int validator, boolean reached) {
        unreached.set(validator);
        if (reached || unreached.cardinality() == size) {
            unreached.clear();
            if (!reached && !isClosed()) {
                onOutOfReach.run();
            }
        }
    }

    private CompletableFuture<Channel> handshake(int validator) {
        connections.incrementAndGet();
        Address address = dialer.moves().address(validator, shard);
        dialled.put(validator, address);
        return isClosed()
                ? CompletableFuture.failedFuture(new IOException("the client is closed"))
                : dialer.dial(validator, shard, loop);
    }

    private Link link(int validator, CompletableFuture<Channel> dialling) {
        Link link = new Link(this, validator, dialling);
        links.put(validator, link);
        link.start();
        return link;
    }

    private boolean isCurrent(Link link) {
        return link.equals(links.get(link.validator()));
    }
}
