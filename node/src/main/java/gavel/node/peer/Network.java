package gavel.node.peer;

import gavel.core.host.Peer;
import gavel.core.message.Message;
import gavel.node.net.Site;
import gavel.node.peer.Link.Route;
import gavel.protocol.Address;
import gavel.protocol.Roster;
import gavel.wire.MalformedException;
import gavel.wire.Wire;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends messages of one type between a roster's processes. There are two links to each peer, one of them for bulk, and
 * each is dialled when it is first needed. A link delivers in order and once, across lost connections too. It drops
 * messages only if its queue is full or its peer cannot be dialled.
 *
 * <p>Each kind of link has a thread of its own, and all bulk together gets the receiver's thread for one short turn at a
 * time. So neither bulk nor a storm of clients delays a vote.
 */
public final class Network<M> implements AutoCloseable {
    /** A process that cannot keep up with the ticks must still hear the log, which queues behind them. */
    private static final Duration STALE_AFTER = Duration.ofSeconds(1);

    /** For each validator, the links to machines that do not run their process. A liar could name any number of those. */
    private static final int MOST_GUESTS = 16;

    /** Where messages go. */
    public interface Receiver<M> {
        /** {@code at} is the sender's machine, by its own word. */
        void accept(Peer from, Address at, M message);
    }

    private static final int LARGE_BYTES = 64 << 10;

    private record Encoded<M>(M message, byte[] frame) {}

    private record Source(int validator, boolean bulk) {}

    /** A message that the receiver has been given, and how many have it in hand. */
    private static final class Handling {
        private final Runnable done;
        private int holders = 1;

        Handling(Runnable done) {
            this.done = done;
        }

        void letGo() {
            if (--holders == 0) {
                done.run();
            }
        }
    }

    private final Class<M> type;
    private final Site site;
    private final Executor receiverThread;
    private final Executor bulkTurns;
    private final Receiver<M> receiver;
    private final BiConsumer<Peer, Address> renewed;
    private final Map<Peer, Address> moved = new ConcurrentHashMap<>();
    private final List<Route> guests = new ArrayList<>();
    private final Traffic traffic = new Traffic();
    private final Sockets sockets;
    private final HeavyFrames heavy;
    private final Map<Route, Link> links = new ConcurrentHashMap<>();
    private final Map<Source, Inbox> inboxes = new ConcurrentHashMap<>();
    private final Queue<Link> unflushed = new ConcurrentLinkedQueue<>();
    private volatile WeakReference<Encoded<M>> lastLarge = new WeakReference<>(null);
    private @Nullable Handling handling;

    /** The receiver runs on {@code receiverThread}, which the peers get in turns. */
    public Network(Class<M> type, Site site, Executor receiverThread, BiConsumer<Peer, M> receiver) {
        this(type, site, receiverThread, (from, _, message) -> receiver.accept(from, message), (_, _) -> {});
    }

    /**
     * @param renewed told on {@code receiverThread} that a peer may lack messages that were not bulk, and can be sent
     *     them now: its link has a new connection, or has room again after dropping some
     */
    public Network(
            Class<M> type,
            Site site,
            Executor receiverThread,
            Receiver<M> receiver,
            BiConsumer<Peer, Address> renewed) {
        this.type = type;
        this.site = site;
        this.receiverThread = receiverThread;
        this.bulkTurns = new SerialExecutor(receiverThread);
        this.receiver = receiver;
        this.renewed = renewed;
        this.sockets = new Sockets(site, this::link);
        this.heavy = new HeavyFrames(sockets.thread(true));
        for (LinkThread thread : sockets.threads()) {
            thread.repeat(
                    Link.CHECK_EVERY,
                    () -> links.values().stream()
                            .filter(link -> link.thread().equals(thread))
                            .forEach(Link::check));
        }
    }

    public void listen() throws IOException {
        sockets.listen();
    }

    /** Queues a message until the next {@link #flush}. It is encoded once, however many get it. */
    public void send(List<Peer> to, M message, boolean bulk) {
        send(to, this::address, message, bulk);
    }

    /** The same for one machine, which need not be the one that runs the process. */
    public void sendAt(Peer peer, Address address, M message, boolean bulk) {
        send(List.of(peer), _ -> address, message, bulk);
    }

    /** From now on it dials these addresses, and takes connections from each shard that has them. */
    public void place(Roster addresses) {
        sockets.place(addresses);
    }

    /** From now on {@link #send} reaches the peer there. */
    public synchronized void route(Peer peer, Address address) {
        Address before = address(peer);
        moved.put(peer, address);
        guests.removeIf(guest -> guest.peer().equals(peer) && guest.address().equals(address));
        if (!before.equals(address)) {
            site.log(Network.class).info("validator {} has moved to {}", peer, address);
            forget(new Route(peer, before, false));
            forget(new Route(peer, before, true));
        }
    }

    private void send(List<Peer> to, Function<Peer, Address> at, M message, boolean bulk) {
        byte[] frame = null;
        for (Peer peer : to) {
            Address address = at.apply(peer);
            if (peer.equals(site.self()) && address.equals(site.address())) {
                receiverThread.execute(() -> receiver.accept(peer, address, message));
                continue;
            }
            frame = frame == null ? encode(message, bulk) : frame;
            if (frame.length > Message.MAX_BYTES) {
                // No peer would take it, and it is no reason to stop voting.
                site.log(Network.class).error("A message of {} bytes for {} is too long to send.", frame.length, peer);
                continue;
            }
            Link link = link(new Route(peer, address, bulk || frame.length > Link.longestFrame(false)));
            if (link.offer(frame)) {
                unflushed.add(link);
            }
        }
    }

    /** Starts writing all that is queued, with one write for each link. */
    public void flush() {
        if (unflushed.isEmpty()) {
            return;
        }
        Map<LinkThread, List<Link>> due = new LinkedHashMap<>();
        for (Link link = unflushed.poll(); link != null; link = unflushed.poll()) {
            due.computeIfAbsent(link.thread(), _ -> new ArrayList<>()).add(link);
        }
        due.forEach((thread, own) -> thread.execute(() -> own.forEach(Link::flush)));
    }

    /**
     * Keeps the message that the receiver is handling, if any, charged to its sender until the result is run. Both are for
     * the receiver's thread. Whatever puts a message in a queue must call it, or a liar could fill the heap through that queue.
     */
    public Runnable holdMessage() {
        Handling held = handling;
        if (held == null) {
            return () -> {};
        }
        held.holders++;
        return held::letGo;
    }

    /** Why there is no connection to a peer, if there is none and that is known. */
    public Optional<String> problem(Peer peer) {
        return Optional.ofNullable(links.get(new Route(peer, address(peer), false)))
                .flatMap(Link::problem);
    }

    public Address address() {
        return site.address();
    }

    public int protocol() {
        return site.protocol();
    }

    public long queuedBytes() {
        return links.values().stream().mapToLong(Link::queuedBytes).sum();
    }

    public Traffic traffic() {
        return traffic;
    }

    @Override
    public void close() {
        sockets.close();
    }

    private Address address(Peer peer) {
        return moved.getOrDefault(peer, peer.equals(site.self()) ? site.address() : Address.LISTED);
    }

    private void forget(Route route) {
        Link link = links.remove(route);
        if (link != null) {
            link.thread().execute(link::forget);
        }
    }

    /** A result goes to each shard that asks for it, and has a record to encode for every lot. */
    private byte[] encode(M message, boolean bulk) {
        Encoded<M> last = lastLarge.get();
        if (bulk && last != null && last.message().equals(message)) {
            return last.frame;
        }
        byte[] frame = Wire.encode(type, message);
        if (bulk && frame.length > LARGE_BYTES) {
            lastLarge = new WeakReference<>(new Encoded<>(message, frame));
        }
        return frame;
    }

    private Link link(Route route) {
        Link link = links.get(route);
        return link != null ? link : newLink(route);
    }

    private synchronized Link newLink(Route route) {
        Peer peer = route.peer();
        boolean bulk = route.bulk();
        if (!route.address().equals(address(peer)) && !guests.contains(route)) {
            List<Route> others = guests.stream()
                    .filter(guest -> guest.peer().validator() == peer.validator())
                    .toList();
            if (others.size() == MOST_GUESTS) {
                guests.remove(others.getFirst());
                forget(others.getFirst());
            }
            guests.add(route);
        }
        return links.computeIfAbsent(route, _ -> {
            // By validator, not by process: a dishonest one could claim to be every shard.
            Inbox inbox = inboxes.computeIfAbsent(
                    new Source(peer.validator(), bulk),
                    _ -> bulk
                            ? new Inbox(bulkTurns, 0)
                            : new Inbox(
                                    receiverThread,
                                    1.0 / site.roster().members().size()));
            Runnable onRenewal =
                    bulk ? () -> {} : () -> receiverThread.execute(() -> renewed.accept(peer, route.address()));
            return new Link(
                    route,
                    () -> peer.equals(site.self()) || route.address().equals(address(peer)),
                    sockets,
                    traffic,
                    new Link.Receiver(
                            inbox, heavy, this::weigh, frame -> delivery(peer, route.address(), frame), onRenewal));
        });
    }

    private int weigh(ByteBuffer frame) {
        long bytes = Wire.decodedBytes(type, frame);
        if (bytes > HeavyFrames.mostDecodedBytes(site.roster().threshold())) {
            throw new MalformedException("a message that would take " + bytes + " bytes");
        }
        return (int) bytes;
    }

    private Inbox.Delivery delivery(Peer from, Address at, ByteBuffer frame) {
        M message = Wire.decode(type, frame);
        long staleNs = System.nanoTime() + STALE_AFTER.toNanos();
        return done -> {
            Handling begun = new Handling(done);
            if (!(message instanceof Message it && it.perishable())) {
                handling = begun;
                receiver.accept(from, at, message);
                handling = null;
            } else if (System.nanoTime() - staleNs > 0) {
                traffic.dropped.increment();
            } else {
                // A tick is not held. The work that it sets off is on batches, which have their own room, and votes
                // must not wait for it.
                receiver.accept(from, at, message);
            }
            begun.letGo();
        };
    }
}
