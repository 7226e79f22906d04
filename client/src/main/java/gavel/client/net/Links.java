package gavel.client.net;

import gavel.protocol.api.Status;
import gavel.protocol.api.Urls;
import gavel.protocol.bid.Entries;
import io.vertx.core.Future;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * One client's connections to the processes of one shard. A few stay open, so that going elsewhere costs no handshake;
 * others are opened when needed and closed when idle. It belongs to one {@link Loop}.
 */
public final class Links {
    /** With this much in flight on every connection, a burst spreads to another validator. */
    private static final int BUSY_BYTES = 256 * Entries.SIZE;

    /** When a validator dies, all its clients lose a connection at once, and must not all dial at once. */
    private static final long REPLACE_STANDBY_NS = TimeUnit.SECONDS.toNanos(30);

    private static final long REPLACE_LAST_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final int MOST_DOUBLINGS = 6;
    private static final int ROUND_TRIPS_TO_OPEN = 2;

    private final Dialer dialer;
    private final Loop loop;
    private final Reputation reputation;
    private final int shard;
    private final int standing;

    /** The least recently chosen comes first. */
    private final List<Link> links = new ArrayList<>();

    private Loop.Timer refill = Loop.Timer.NONE;
    private boolean kept;
    private boolean closed;

    public Links(Dialer dialer, Loop loop, Reputation reputation, int shard, int standing) {
        this.dialer = dialer;
        this.loop = loop;
        this.reputation = reputation;
        this.shard = shard;
        this.standing = standing;
    }

    public Loop loop() {
        return loop;
    }

    /** How many connections it keeps. */
    public int standing() {
        return standing;
    }

    public Reputation reputation() {
        return reputation;
    }

    /** Opens the standing connections, and from now on replaces those that end. Completes once each was tried. */
    public Future<Void> keepOpen() {
        kept = true;
        List<Future<Void>> dialled = new ArrayList<>();
        while (links.size() < standing && !closed) {
            Optional<Integer> validator = linked().plus(reputation.shunned()).anyOther(reputation.validators());
            if (validator.isEmpty()) {
                refillWithin(REPLACE_STANDBY_NS);
                break;
            }
            dialled.add(dial(validator.get()).start());
        }
        return Future.join(dialled).mapEmpty();
    }

    /** The best connection to a validator in good standing and not in {@code avoid}. It may still be opening. */
    public Optional<Link> choose(ValidatorSet avoid) {
        reputation.dueForProbe().ifPresent(this::probe);
        return best(avoid.plus(reputation.shunned()));
    }

    /** The same, whatever their standing: the last resort. */
    public Optional<Link> chooseAny(ValidatorSet avoid) {
        return choose(avoid).or(() -> best(avoid));
    }

    /** Whether {@link #choose} has an open connection to give, and so need not dial. */
    public boolean hasOpen(ValidatorSet avoid) {
        ValidatorSet unwanted = avoid.plus(reputation.shunned());
        return links.stream().anyMatch(link -> link.isOpen() && !unwanted.has(link.validator()));
    }

    /** Pings the standbys too, so that a hedge does not go to a second silent validator. */
    public void pingAll() {
        links.forEach(Link::ping);
    }

    /**
     * Finds the validators that have left a ping unanswered for {@code waitNs}, or a handshake for longer, and are now
     * shunned for it. The wait doubles with each extra connection, or else a slow machine would breed handshakes.
     */
    public ValidatorSet findMute(long waitNs) {
        long pingNs = waitNs << Math.clamp(links.size() - standing, 0, MOST_DOUBLINGS);
        ValidatorSet mute = ValidatorSet.NONE;
        for (Link link : links) {
            if (link.isMute(link.isOpen() ? pingNs : ROUND_TRIPS_TO_OPEN * pingNs)
                    && reputation.suspect(link.validator())) {
                mute = mute.with(link.validator());
            }
        }
        return mute;
    }

    /** Every validator in the order to ask: those already connected, then others at random, then the shunned. */
    public List<Integer> preference() {
        reputation.dueForProbe().ifPresent(this::probe);
        List<Integer> order = new ArrayList<>(
                IntStream.rangeClosed(1, reputation.validators()).boxed().toList());
        Collections.shuffle(order, ThreadLocalRandom.current());
        ValidatorSet shunned = reputation.shunned();
        ValidatorSet linked = linked();
        order.sort(Comparator.comparing(shunned::has).thenComparing(validator -> !linked.has(validator)));
        return order;
    }

    public Link to(int validator) {
        for (Link link : links) {
            if (link.validator() == validator) {
                return link;
            }
        }
        Link link = dial(validator);
        link.start();
        return link;
    }

    public boolean isClosed() {
        return closed;
    }

    public void close() {
        closed = true;
        refill.cancel();
        List.copyOf(links).forEach(Link::close);
    }

    boolean canSpare(Link link) {
        return links.size() > standing || reputation.shunned().has(link.validator());
    }

    void forget(Link link) {
        links.remove(link);
        if (kept && !closed && links.size() < standing) {
            refillWithin(links.isEmpty() ? REPLACE_LAST_NS : REPLACE_STANDBY_NS);
        }
    }

    private Optional<Link> best(ValidatorSet avoid) {
        Link best = null;
        for (Link link : links) {
            if (!avoid.has(link.validator()) && (best == null || burden(link) < burden(best))) {
                best = link;
            }
        }
        if (best == null || best.bytesInFlight() >= BUSY_BYTES) {
            Optional<Integer> fresh = avoid.plus(linked()).anyOther(reputation.validators());
            if (fresh.isPresent()) {
                return Optional.of(to(fresh.get()));
            }
        }
        if (best != null) {
            links.remove(best);
            links.add(best);
        }
        return Optional.ofNullable(best);
    }

    private static int burden(Link link) {
        return link.bytesInFlight() + (link.isOpen() ? 0 : BUSY_BYTES);
    }

    private ValidatorSet linked() {
        ValidatorSet linked = ValidatorSet.NONE;
        for (Link link : links) {
            linked = linked.with(link.validator());
        }
        return linked;
    }

    private Link dial(int validator) {
        Link link = new Link(
                this, validator, closed ? Future.failedFuture("the client is closed") : dialer.dial(validator, shard));
        links.add(link);
        return link;
    }

    private void refillWithin(long mostNs) {
        refill.cancel();
        refill = loop.after(ThreadLocalRandom.current().nextLong(mostNs), this::keepOpen);
    }

    /** A shunned validator earns its way back with a status, so that no bid is spent on finding out. */
    private void probe(int validator) {
        to(validator)
                .call(Call.get(Urls.STATUS))
                .map(reply -> reply.as(Status.class))
                .onSuccess(status -> {
                    if (status.ready()) {
                        reputation.pardon(validator);
                    }
                });
    }
}
