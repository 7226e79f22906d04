package gavel.client.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The API's requests and replies without HTTP, for a TLS connection that has chosen one of the {@link #protocols}. Each is a head
 * and then a body. Paths, statuses and bodies are those of HTTP in the binary encoding, and an error's body is its detail.
 */
public final class Frames {
    /** Its name in ALPN. */
    public static final String PROTOCOL = "gavel/1";

    /** What ALPN ends with if the two ends mean different shards, since one TLS key serves all of a validator's. */
    static final String OTHER_SHARD = PROTOCOL + "-other-shard";

    /** A validator closes a connection that has more requests under way. */
    public static final int MOST_UNANSWERED = 10_000;

    /** The status that comes ahead of the reply to entries, as soon as the validator has them, and again if the cluster is slow. */
    public static final int NOTICE = 102;

    /** The status of a reply that others will follow. */
    public static final int PART = 206;

    /** The id of a reply that nobody asked for. */
    public static final int NEWS_ID = 0;

    /** The status of news that has the moves in the validator's shard. */
    public static final int MOVES = 103;

    /** The status of news that has the four bytes with which datagrams must begin. */
    public static final int PASS = 104;

    /** The id of a ping that goes as a datagram, and of its echo. */
    public static final int PROBE_ID = 0;

    /** A request for this path is answered at once. Its authorization, if it has one, offers a {@link DatagramKey}. */
    public static final String PING = "";

    /** The length of a GET's body. */
    public static final int NO_BODY = -1;

    private static final int MOST_TEXT_BYTES = 8 << 10;

    private Frames() {}

    /** The names that either end offers in ALPN, best first. Releases before 7.0.0 know only the last. */
    public static List<String> protocols(int shard) {
        return List.of(PROTOCOL + "-shard-" + shard, OTHER_SHARD, PROTOCOL);
    }

    public static boolean areAgreed(int shard, @Nullable String chosen) {
        return chosen != null && !chosen.equals(OTHER_SHARD) && protocols(shard).contains(chosen);
    }

    /** The client chooses the id, and the reply repeats it. */
    public record RequestHead(int id, int bodyBytes, String path, Optional<String> authorization) {
        private static final int FIXED_BYTES = 12;

        /** Takes nothing from {@code in} until the whole head is there. */
        public static Optional<RequestHead> read(ByteBuf in) throws ProtocolException {
            if (in.readableBytes() < FIXED_BYTES) {
                return Optional.empty();
            }
            int at = in.readerIndex();
            int bodyBytes = in.getInt(at + 4);
            int pathBytes = in.getUnsignedShort(at + 8);
            int passBytes = in.getUnsignedShort(at + 10);
            if (bodyBytes < NO_BODY || pathBytes + passBytes > MOST_TEXT_BYTES) {
                throw new ProtocolException("a request's head is malformed");
            }
            if (in.readableBytes() < FIXED_BYTES + pathBytes + passBytes) {
                return Optional.empty();
            }
            in.skipBytes(FIXED_BYTES);
            return Optional.of(new RequestHead(
                    in.getInt(at),
                    bodyBytes,
                    in.readString(pathBytes, UTF_8),
                    passBytes == 0 ? Optional.empty() : Optional.of(in.readString(passBytes, UTF_8))));
        }

        public byte[] bytes() {
            byte[] address = path.getBytes(UTF_8);
            byte[] pass = authorization.orElse("").getBytes(UTF_8);
            return ByteBuffer.allocate(FIXED_BYTES + address.length + pass.length)
                    .putInt(id)
                    .putInt(bodyBytes)
                    .putShort((short) address.length)
                    .putShort((short) pass.length)
                    .put(address)
                    .put(pass)
                    .array();
        }
    }

    /** With {@code withoutQuorum} the validator says that it may lack the latest orders. */
    public record ReplyHead(int id, int bodyBytes, int status, boolean withoutQuorum) {
        private static final int BYTES = 11;

        /** Takes nothing from {@code in} until the body is there too. */
        public static Optional<ReplyHead> read(ByteBuf in, IntUnaryOperator mostBytesById) throws ProtocolException {
            if (in.readableBytes() < BYTES) {
                return Optional.empty();
            }
            int bodyBytes = in.getInt(in.readerIndex() + 4);
            int mostBytes = mostBytesById.applyAsInt(in.getInt(in.readerIndex()));
            if (bodyBytes < 0 || bodyBytes > mostBytes) {
                throw new ProtocolException("a reply of more than " + mostBytes + " bytes");
            }
            return in.readableBytes() < BYTES + bodyBytes
                    ? Optional.empty()
                    : Optional.of(new ReplyHead(in.readInt(), in.readInt(), in.readUnsignedShort(), in.readBoolean()));
        }

        public byte[] bytes() {
            return ByteBuffer.allocate(BYTES)
                    .putInt(id)
                    .putInt(bodyBytes)
                    .putShort((short) status)
                    .put((byte) (withoutQuorum ? 1 : 0))
                    .array();
        }
    }
}
