package gavel.node.port;

import gavel.client.net.DatagramKey;
import gavel.client.net.DatagramPort;
import gavel.client.net.Frames;
import gavel.client.net.Tls;
import gavel.node.net.SocketWatcher;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The requests that a {@link FramedConnection} gets beside its stream, and answers the same way. It takes none from a stranger, or
 * from another address than the stream's, so it neither passes by the strangers' turns nor floods a third party. For the connection's event loop.
 */
final class TakenDatagrams {
    private static final int MOST_QUEUED = 64;
    private static final byte[] ECHO = new byte[DatagramKey.MOST_REPLY_BYTES];

    /** A validator's UDP socket, the pass that its {@link PassFilter} asks for, and what may stand in its way. */
    record Port(DatagramPort socket, int pass, SocketWatcher watcher) {}

    private final Port port;
    private final Caller caller;
    private final DatagramKey key;
    private final BiConsumer<Frames.RequestHead, byte[]> requests;
    private final AtomicInteger queued = new AtomicInteger();

    /** The requests whose answers go as datagrams. */
    private final SortedSet<Integer> underWay = new TreeSet<>();

    private @Nullable InetSocketAddress client;

    /** No request up to this one is taken any more. */
    private int lastId;

    private boolean hasPass;

    TakenDatagrams(Port port, Caller caller, String offer, BiConsumer<Frames.RequestHead, byte[]> requests)
            throws ProtocolException {
        this.port = port;
        this.caller = caller;
        this.key = DatagramKey.forValidator(offer);
        this.requests = requests;
        if (!port.socket().add(key.token(), this::queue)) {
            throw new ProtocolException("another connection has that token");
        }
    }

    /** The pass, the first time that this is asked after the connection has proved an account. */
    Optional<byte[]> passIfDue() {
        if (hasPass || !caller.hasProvedAnAccount()) {
            return Optional.empty();
        }
        hasPass = true;
        return Optional.of(
                ByteBuffer.allocate(Integer.BYTES).putInt(port.pass()).array());
    }

    /** Returns false if it must go on the stream. */
    boolean reply(int id, byte[] head, byte[] body) {
        boolean fits = underWay.contains(id) && body.length <= DatagramKey.MOST_REPLY_BYTES;
        if (fits) {
            send(head, body);
        }
        return fits;
    }

    void onAnswered(int id) {
        underWay.remove(id);
    }

    /** Returns the pong's body. It names the earlier requests whose answers are still to come, and now go on the stream. */
    byte[] settle(int pingId) {
        lastId = Math.max(lastId, pingId);
        Set<Integer> earlier = underWay.headSet(pingId);
        ByteBuffer ids = ByteBuffer.allocate(earlier.size() * Integer.BYTES);
        earlier.forEach(ids::putInt);
        earlier.clear();
        return ids.array();
    }

    void close() {
        port.socket().remove(key.token());
    }

    /** On the port's thread. */
    private void queue(byte[] datagram, InetSocketAddress from) {
        if (caller.hasProvedAnAccount() && caller.isAt(from.getAddress()) && queued.get() < MOST_QUEUED) {
            queued.incrementAndGet();
            caller.execute(() -> {
                queued.decrementAndGet();
                if (caller.isOpen() && port.watcher().passesDatagram(caller.channel())) {
                    key.open(datagram).ifPresent(frame -> take(frame, from));
                }
            });
        }
    }

    private void take(ByteBuf frame, InetSocketAddress from) {
        client = from;
        try {
            Frames.RequestHead head = Frames.RequestHead.read(frame)
                    .filter(it -> Math.max(0, it.bodyBytes()) == frame.readableBytes())
                    .orElseThrow(() -> new ProtocolException("a datagram is not one request"));
            if (head.path().equals(Frames.PING)) {
                if (head.bodyBytes() >= DatagramKey.MOST_BODY_BYTES) {
                    send(new Frames.ReplyHead(Frames.PROBE_ID, ECHO.length, 200, false).bytes(), ECHO);
                }
            } else if (head.id() > lastId) {
                lastId = head.id();
                underWay.add(head.id());
                requests.accept(head, ByteBufUtil.getBytes(frame));
            }
        } catch (ProtocolException | RuntimeException _) {
            Tls.drop(caller.channel());
        }
    }

    private void send(byte[] head, byte[] body) {
        if (client != null && port.watcher().passesDatagram(caller.channel())) {
            port.socket().send(key.seal(port.pass(), head, body), client);
        }
    }
}
