package gavel.core.fetch;

import gavel.core.host.Congestion;
import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Repeat;
import gavel.core.host.Self;
import gavel.core.message.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gets things that prove themselves from peers: it asks one, waits, asks another, and takes the first verified reply
 * from anyone, however late. It keeps its own timers.
 *
 * <p>Each key goes to the peer that has gone longest without being asked for that key, so every source is reached
 * whatever the other keys do. A new key goes to the peer with the fewest unanswered questions, which stays with one
 * that helps, spreads a burst, and leaves liars for last.
 *
 * <p>While replies queue on a slow link, more questions would only queue copies behind them. So it waits for as long as
 * {@link Congestion} shows that honest peers' replies take.
 *
 * <p>The caller bounds the keys that it {@link #want}s. All else is bounded here: the keys that a peer may {@link
 * #offer}, and one reply under check for each key and peer.
 *
 * @param <K> names what is wanted, with value equality
 */
public final class Fetcher<K> {
    private static final int MAX_OFFERS_PER_PEER = 256;

    /** A peer gets the same question at most once in so many waits, since its reply may be large and on its way. */
    private static final int WAITS_BEFORE_REPEAT = 3;

    /** How far slow replies can stretch the wait. */
    private static final int MAX_STRETCH = 8;

    private enum Mode {
        /** Only peers that offer it are asked, and it is forgotten when none is left. */
        OFFERED,
        WANTED,
        /** Nobody is asked, but a reply is still taken. */
        PAUSED
    }

    private static final class Request {
        final Set<Peer> offering = new LinkedHashSet<>();
        final Map<Peer, Long> askedNs = new HashMap<>();
        final Set<Peer> checking = new HashSet<>();
        Mode mode = Mode.OFFERED;

        /** Who was asked last, until it fails or the wait ends. */
        @Nullable
        Peer awaited;

        /** Whether the awaited peer has failed already, so that its link need not be waited for. */
        boolean hopeless;

        long dueNs;
        int misses;
        int timer;

        /** A timer has only this, so that it keeps nothing of the fetcher's owner in memory once the search has ended. */
        Runnable onDue = () -> {};

        Request(long nowNs) {
            this.dueNs = nowNs;
        }
    }

    private final Self self;
    private final Host host;
    private final long leastWaitNs;
    private final Supplier<List<Peer>> sources;
    private final Function<K, Message> question;
    private final Map<K, Request> requests = new LinkedHashMap<>();
    private final Map<Peer, Integer> offers = new HashMap<>();
    private final Map<Peer, Long> unanswered = new HashMap<>();
    private long waitNs;
    private long answeredNs;

    /**
     * @param wait how long a peer has before another is asked too. It stretches while replies take longer
     * @param sources who may have what is wanted, as of now
     * @param question the message that asks for a key, made afresh each time
     */
    public Fetcher(Self self, Duration wait, Supplier<List<Peer>> sources, Function<K, Message> question) {
        this.self = self;
        this.host = self.host();
        this.leastWaitNs = wait.toNanos();
        this.waitNs = leastWaitNs;
        this.sources = sources;
        this.question = question;
    }

    /** Asks the sources in turn until it comes or is dropped. Repeating the call is cheap. */
    public void want(K key) {
        Request request = request(key);
        request.mode = Mode.WANTED;
        advance(key, request);
    }

    /** A peer says that it has this. It is asked once for each such word, and before any source that said nothing. */
    public void offer(K key, Peer peer) {
        if (offers.getOrDefault(peer, 0) < MAX_OFFERS_PER_PEER) {
            Request request = request(key);
            if (request.offering.add(peer)) {
                offers.merge(peer, 1, Integer::sum);
            }
            advance(key, request);
        }
    }

    /**
     * Runs {@code verify} on a worker, if the key is still sought. The first reply that passes ends the search and goes
     * to {@code take}.
     */
    public <T> void onReply(K key, Peer from, Host.Priority priority, Supplier<Optional<T>> verify, Consumer<T> take) {
        Request request = requests.get(key);
        if (request == null || !request.checking.add(from)) {
            return;
        }
        host.work(priority, verify, verified -> {
            request.checking.remove(from);
            if (verified.isEmpty()) {
                refused(key, from);
            } else if (seeks(key)) {
                received(key, from);
                take.accept(verified.get());
            }
        });
    }

    /** Ends the search, for a reply that the caller has verified itself. */
    public void received(K key, Peer from) {
        Request request = requests.get(key);
        unanswered.remove(from);
        if (request != null && request.askedNs.containsKey(from)) {
            answeredNs = host.monotonicNs();
            long tookNs = answeredNs - request.askedNs.get(from);
            // It shrinks again, so that a liar cannot keep the place by answering just in time.
            long nextNs = from.equals(request.awaited) ? waitNs * 3 / 4 : 2 * tookNs;
            waitNs = Math.clamp(nextNs, leastWaitNs, MAX_STRETCH * leastWaitNs);
        }
        drop(key);
    }

    /** The peer will not give this. If it is the one awaited, the next is asked at once. */
    public void refused(K key, Peer from) {
        Request request = requests.get(key);
        if (request != null && from.equals(request.awaited)) {
            askAnother(key);
        }
    }

    /** Ends the present wait. */
    public void askAnother(K key) {
        Request request = requests.get(key);
        if (request != null && request.awaited != null) {
            request.dueNs = host.monotonicNs();
            request.hopeless = true;
            advance(key, request);
        }
    }

    /** Stops asking until the next {@link #want}, but still takes a reply. */
    public void pause(K key) {
        Request request = requests.get(key);
        if (request != null) {
            request.mode = Mode.PAUSED;
            request.awaited = null;
            request.misses = 0;
        }
    }

    public void drop(K key) {
        Request request = requests.remove(key);
        if (request != null) {
            request.onDue = () -> {};
            request.offering.forEach(this::release);
        }
    }

    public void dropIf(Predicate<K> unwanted) {
        requests.keySet().stream().filter(unwanted).toList().forEach(this::drop);
    }

    /** Starts every wait afresh, for replies that queue behind each other. */
    public void extendWaits() {
        long dueNs = host.monotonicNs() + waitNs;
        requests.values().stream().filter(request -> request.awaited != null).forEach(request -> request.dueNs = dueNs);
    }

    public boolean seeks(K key) {
        return requests.containsKey(key);
    }

    /** How many questions for this key have been refused or have had their whole wait. */
    public int misses(K key) {
        Request request = requests.get(key);
        return request == null ? 0 : request.misses;
    }

    private Request request(K key) {
        if (requests.isEmpty() && host.monotonicNs() - answeredNs > waitNs) {
            waitNs = leastWaitNs;
        }
        return requests.computeIfAbsent(key, _ -> new Request(host.monotonicNs()));
    }

    private void advance(K key, Request request) {
        if (request.mode == Mode.PAUSED) {
            return;
        }
        if (request.awaited != null) {
            // A check may queue for a worker for longer than any wait. Its end calls this again.
            if (host.monotonicNs() - request.dueNs < 0 || request.checking.contains(request.awaited)) {
                return;
            }
            if (isOnItsWay(request, request.awaited)) {
                request.dueNs = host.monotonicNs() + leastWaitNs / 2;
                wakeWhenDue(key, request);
                return;
            }
            request.awaited = null;
            request.misses++;
        }
        if (request.mode == Mode.OFFERED && request.offering.isEmpty() && request.checking.isEmpty()) {
            drop(key);
            return;
        }
        Optional<Peer> next = next(request);
        next.ifPresent(peer -> ask(key, request, peer));
        if (next.isPresent() || host.monotonicNs() - request.dueNs >= 0) {
            request.dueNs = host.monotonicNs() + waitNs;
            wakeWhenDue(key, request);
        }
    }

    private boolean isOnItsWay(Request request, Peer awaited) {
        Congestion congestion = self.congestion();
        return !request.hopeless
                && congestion.isBehind(awaited)
                && host.monotonicNs() - request.askedNs.getOrDefault(awaited, 0L)
                        < leastWaitNs + 2 * congestion.delayNs();
    }

    private Optional<Peer> next(Request request) {
        List<Peer> all = new ArrayList<>(request.offering);
        if (request.mode == Mode.WANTED) {
            all.addAll(sources.get());
        }
        List<Peer> heard = all.stream().filter(this::isHeard).toList();
        long nowNs = host.monotonicNs();
        Function<Peer, Long> restedNs =
                peer -> request.askedNs.containsKey(peer) ? nowNs - request.askedNs.get(peer) : Long.MAX_VALUE;
        return (heard.isEmpty() ? all : heard)
                .stream()
                        .filter(peer -> restedNs.apply(peer) >= WAITS_BEFORE_REPEAT * waitNs)
                        .filter(peer -> !request.askedNs.containsKey(peer)
                                || !self.congestion().isBehind(peer))
                        .min(Comparator.comparing(restedNs)
                                .reversed()
                                .thenComparing(peer -> !request.offering.contains(peer))
                                .thenComparing(peer -> unanswered.getOrDefault(peer, 0L)));
    }

    /** Heartbeats stay within a shard, so a process of another is never taken for silent. */
    private boolean isHeard(Peer peer) {
        return peer.shard() != self.shard() || self.liveness().alive(peer.validator());
    }

    private void ask(K key, Request request, Peer peer) {
        if (request.offering.remove(peer)) {
            release(peer);
        }
        if (!request.askedNs.isEmpty()) {
            host.meter().repeated(Repeat.FETCH);
        }
        request.awaited = peer;
        request.hopeless = false;
        request.askedNs.put(peer, host.monotonicNs());
        unanswered.merge(peer, 1L, Long::sum);
        self.send(peer, question.apply(key));
        host.after(Duration.ofNanos(leastWaitNs / 2), () -> {
            if (peer.equals(request.awaited) && request.equals(requests.get(key))) {
                self.congestion().measure(peer);
            }
        });
    }

    /** Timers cannot be cancelled, so each replaces the one before by its number. */
    private void wakeWhenDue(K key, Request request) {
        int timer = ++request.timer;
        request.onDue = () -> {
            if (!request.equals(requests.get(key))) {
                return;
            }
            if (host.monotonicNs() - request.dueNs < 0) {
                wakeWhenDue(key, request);
            } else {
                advance(key, request);
            }
        };
        host.after(Duration.ofNanos(request.dueNs - host.monotonicNs()), () -> {
            if (timer == request.timer) {
                request.onDue.run();
            }
        });
    }

    private void release(Peer peer) {
        offers.merge(peer, -1, Integer::sum);
    }
}
