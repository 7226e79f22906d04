package gavel.node.net;

import gavel.core.Peer;
import gavel.wire.Wire;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/**
 * Sends messages of one type between a roster's processes. There are two links to each peer, so that bulk cannot delay
 * a vote, and each is dialled when it is first needed. A message may be lost, and nobody is told.
 *
 * <p>One thread of its own does all the reading, decoding and writing, so a storm of clients does not delay it.
 */
public final class Network<M> implements AutoCloseable {
    private record Route(Peer peer, boolean bulk) {}

    private record Source(int validator, boolean bulk) {}

    private final Class<M> type;
    private final Site site;
    private final Executor receiverThread;
    private final BiConsumer<Peer, M> receiver;
    private final Traffic traffic = new Traffic();
    private final Sockets sockets;
    private final Map<Route, Link> links = new ConcurrentHashMap<>();
    private final Map<Source, Inbox> inboxes = new ConcurrentHashMap<>();
    private final Queue<Link> unflushed = new ConcurrentLinkedQueue<>();

    /** The receiver runs on {@code receiverThread}, which the peers get in turns. */
    public Network(Class<M> type, Site site, Executor receiverThread, BiConsumer<Peer, M> receiver) {
        this.type = type;
        this.site = site;
        this.receiverThread = receiverThread;
        this.receiver = receiver;
        this.sockets = new Sockets(site, this::link);
    }

    public void listen() throws IOException {
        sockets.listen();
    }

    /** Queues a message until the next {@link #flush}. It is encoded once, however many get it. */
    public void send(List<Peer> to, M message, boolean bulk) {
        byte[] frame = null;
        for (Peer peer : to) {
            if (peer.equals(site.self())) {
                receiverThread.execute(() -> receiver.accept(peer, message));
                continue;
            }
            frame = frame == null ? Wire.encode(type, message) : frame;
            Link link = link(peer, bulk);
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
        List<Link> due = new ArrayList<>();
        for (Link link = unflushed.poll(); link != null; link = unflushed.poll()) {
            due.add(link);
        }
        sockets.execute(() -> due.forEach(Link::flush));
    }

    /** Why there is no connection to a peer, if there is none and that is known. */
    public Optional<String> problem(Peer peer) {
        return Optional.ofNullable(links.get(new Route(peer, false))).flatMap(Link::problem);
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

    private Link link(Peer peer, boolean bulk) {
        return links.computeIfAbsent(new Route(peer, bulk), _ -> {
            // By validator, not by process: a dishonest one could claim to be every shard.
            Inbox inbox = inboxes.computeIfAbsent(new Source(peer.validator(), bulk), _ -> new Inbox(receiverThread));
            return new Link(peer, bulk, sockets, inbox, traffic, frame -> {
                M message = Wire.decode(type, frame);
                return () -> receiver.accept(peer, message);
            });
        });
    }
}
