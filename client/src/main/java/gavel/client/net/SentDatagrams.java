package gavel.client.net;

import io.netty.buffer.ByteBuf;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;

/**
 * The requests that a {@link Link} sends beside its stream. TCP acknowledges each lone frame, which about doubles a bid's packets.
 * Nothing here is sent twice. The policy's copies replace what is lost, and a ping on the stream settles what became of each.
 * See journal/datagrams.md.
 */
final class SentDatagrams {
    /** A busier connection's frames share packets and acknowledgments anyway. */
    private static final int MOST_AWAITED = 8;

    private static final int MOST_UNSETTLED = 32;

    /** In a row, with no echo. The path is then taken to pass no datagrams. */
    private static final int MOST_PROBES = 3;

    private final DatagramPort port;
    private final InetSocketAddress address;
    private final DatagramKey key = DatagramKey.forClient();
    private final List<Integer> unsettled = new ArrayList<>(0);
    private boolean isOffered;
    private OptionalInt pass = OptionalInt.empty();
    private boolean works;
    private int probes;

    SentDatagrams(DatagramPort port, InetSocketAddress address, Consumer<ByteBuf> onFrame) {
        this.port = port;
        this.address = address;
        var _ = port.add(key.token(), (datagram, _) -> key.open(datagram).ifPresent(onFrame));
    }

    /** What a ping must carry. */
    Optional<String> takeOffer() {
        Optional<String> offer = isOffered ? Optional.empty() : Optional.of(key.offer());
        isOffered = true;
        return offer;
    }

    /** The validator gives it once the connection has proved an account. */
    void onPass(int given) {
        pass = OptionalInt.of(given);
        probe();
    }

    /** The echo is as long as any reply. */
    void onEcho() {
        works = pass.isPresent();
        probes = 0;
    }

    /** Returns false if it must go on the stream, where so many requests are {@code awaited}. */
    boolean send(int id, byte[] head, byte[] body, int awaited) {
        boolean fits = works
                && body.length <= DatagramKey.MOST_BODY_BYTES
                && awaited <= MOST_AWAITED
                && unsettled.size() < MOST_UNSETTLED;
        if (fits) {
            unsettled.add(id);
            port.send(key.seal(pass.orElseThrow(), head, body), address);
        }
        return fits;
    }

    void onAnswered(int id) {
        unsettled.remove(Integer.valueOf(id));
    }

    /**
     * Returns the requests that will never have an answer. The validator takes no earlier datagram after a ping.
     *
     * @param pong the ids of those that it will answer on the stream
     */
    List<Integer> settle(int pingId, byte[] pong) {
        List<Integer> lost =
                new ArrayList<>(unsettled.stream().filter(id -> id < pingId).toList());
        unsettled.removeAll(lost);
        for (ByteBuffer ids = ByteBuffer.wrap(pong); ids.remaining() >= Integer.BYTES; ) {
            lost.remove(Integer.valueOf(ids.getInt()));
        }
        works &= lost.isEmpty();
        probe();
        return lost;
    }

    void close() {
        port.remove(key.token());
    }

    private void probe() {
        if (pass.isPresent() && !works && probes < MOST_PROBES) {
            probes++;
            byte[] padding = new byte[DatagramKey.MOST_BODY_BYTES];
            byte[] head =
                    new Frames.RequestHead(Frames.PROBE_ID, padding.length, Frames.PING, Optional.empty()).bytes();
            port.send(key.seal(pass.getAsInt(), head, padding), address);
        }
    }
}
