package gavel.hostile;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import gavel.client.net.DatagramKey;
import gavel.client.net.Frames;
import gavel.protocol.Cluster;
import gavel.protocol.file.PinnedTrust;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;

/** A connection to a validator that keeps to none of a client's limits. One thread writes to it. */
final class RawConnection implements AutoCloseable {
    private static final int KEPT_BYTES = 4096;
    private static final int H2_FRAME_BYTES = 16 << 10;
    private static final int H2_DATA = 0;
    private static final int H2_HEADERS = 1;
    private static final int H2_RESET = 3;
    private static final int H2_END_STREAM = 1;
    private static final int H2_END_HEADERS = 4;

    enum Protocol {
        FRAMES(Frames.PROTOCOL),
        /** Beside a connection that speaks frames. */
        DATAGRAMS(Frames.PROTOCOL),
        HTTP2("h2"),
        HTTP1("http/1.1");

        private final String name;

        Protocol(String name) {
            this.name = name;
        }
    }

    /** A reply's size and its first bytes. Those over HTTP/1.1 and datagrams are not looked at, and stay empty. */
    static final class Reply {
        final CompletableFuture<Reply> whole = new CompletableFuture<>();
        final ByteArrayOutputStream start = new ByteArrayOutputStream(0);
        long bytes;
    }

    private final Protocol protocol;
    private final Socket plain;
    private final DataOutputStream out;
    private final DataInputStream in;
    private final DatagramSocket udp = new DatagramSocket();
    private final DatagramKey key = DatagramKey.forClient();
    private final Map<Integer, Reply> replies = new ConcurrentHashMap<>();
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private volatile boolean reads = true;
    private volatile int pass;
    private int lastId = -1;

    RawConnection(Cluster cluster, int validator, Protocol protocol) throws IOException, GeneralSecurityException {
        this.protocol = protocol;
        var endpoint = cluster.roster().member(validator).endpoints().getFirst();
        this.plain = new Socket(endpoint.host(), endpoint.apiPort());
        SSLContext tls = SSLContext.getInstance("TLSv1.3");
        tls.init(null, new TrustManager[] {PinnedTrust.of(cluster.roster())}, null);
        SSLSocket socket =
                (SSLSocket) tls.getSocketFactory().createSocket(plain, endpoint.host(), endpoint.apiPort(), true);
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setApplicationProtocols(new String[] {protocol.name});
        socket.setSSLParameters(parameters);
        socket.setTcpNoDelay(true);
        this.out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), H2_FRAME_BYTES));
        this.in = new DataInputStream(socket.getInputStream());
        socket.startHandshake();
        if (protocol == Protocol.HTTP2) {
            out.writeBytes("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
            // Settings, their acknowledgment and the connection's window, so that only the socket holds replies back.
            h2(
                    4,
                    0,
                    0,
                    ByteBuffer.allocate(6).putShort((short) 4).putInt(1 << 30).array());
            h2(4, 1, 0, new byte[0]);
            h2(
                    8,
                    0,
                    0,
                    ByteBuffer.allocate(4).putInt(Integer.MAX_VALUE - 65_535).array());
        } else if (protocol == Protocol.DATAGRAMS) {
            out.write(new Frames.RequestHead(nextId(), Frames.NO_BODY, Frames.PING, Optional.of(key.offer())).bytes());
        }
        Thread.ofPlatform().daemon().start(this::read);
    }

    /** Completes when either end has closed it, as long as it reads. */
    CompletableFuture<Void> ended() {
        return ended;
    }

    void stopReading() {
        reads = false;
    }

    /** With {@code isWhole} false, it leaves out the last half of the body. */
    Reply send(Ask ask, boolean isWhole) throws IOException {
        int id = nextId();
        Reply reply = new Reply();
        replies.put(id, reply);
        byte[] body = ask.body().orElse(new byte[0]);
        int sent = isWhole ? body.length : body.length / 2;
        if (protocol == Protocol.HTTP2) {
            h2(H2_HEADERS, H2_END_HEADERS | (isWhole && sent == 0 ? H2_END_STREAM : 0), id, hpack(ask));
            for (int at = 0; at < sent; at += H2_FRAME_BYTES) {
                int to = Math.min(sent, at + H2_FRAME_BYTES);
                h2(H2_DATA, isWhole && to == sent ? H2_END_STREAM : 0, id, Arrays.copyOfRange(body, at, to));
            }
            return reply;
        }
        if (protocol == Protocol.HTTP1) {
            out.writeBytes("%s %s HTTP/1.1\r\nhost: a\r\ncontent-length: %d\r\n"
                    .formatted(method(ask), ask.address(), body.length));
            for (var header : ask.headers().entrySet()) {
                out.writeBytes(header.getKey() + ": " + header.getValue() + "\r\n");
            }
            out.writeBytes("\r\n");
            reply.whole.complete(reply);
        } else {
            out.write(head(id, ask));
        }
        out.write(body, 0, sent);
        return reply;
    }

    /** Sends it to the UDP port, after {@code spoil} has had the sealed bytes. */
    void sendDatagram(Ask ask, UnaryOperator<byte[]> spoil) throws IOException {
        byte[] bytes =
                spoil.apply(key.seal(pass, head(nextId(), ask), ask.body().orElse(new byte[0])));
        udp.send(new DatagramPacket(bytes, Math.min(bytes.length, 60_000), plain.getRemoteSocketAddress()));
    }

    void flush() throws IOException {
        out.flush();
    }

    /** The first bytes of the reply, or none if the connection ends first. */
    byte[] ask(Ask ask) throws IOException {
        Reply reply = send(ask, true);
        flush();
        CompletableFuture.anyOf(reply.whole, ended)
                .orTimeout(Target.PATIENCE.toSeconds(), TimeUnit.SECONDS)
                .join();
        return reply.start.toByteArray();
    }

    @Override
    public void close() throws IOException {
        udp.close();
        plain.close();
        ended.complete(null);
    }

    private int nextId() {
        return lastId += 2;
    }

    private static String method(Ask ask) {
        return ask.body().isPresent() ? "POST" : "GET";
    }

    private static byte[] head(int id, Ask ask) {
        int bodyBytes = ask.body().map(body -> body.length).orElse(Frames.NO_BODY);
        return new Frames.RequestHead(
                        id,
                        bodyBytes,
                        ask.address(),
                        Optional.ofNullable(ask.headers().get("authorization")))
                .bytes();
    }

    private void h2(int type, int flags, int stream, byte[] payload) throws IOException {
        out.writeInt(payload.length << 8 | type);
        out.write(flags);
        out.writeInt(stream);
        out.write(payload);
    }

    private static byte[] hpack(Ask ask) {
        ByteArrayOutputStream block = new ByteArrayOutputStream();
        literal(block, ":method", method(ask));
        literal(block, ":scheme", "https");
        literal(block, ":authority", "a");
        literal(block, ":path", ask.address());
        ask.headers().forEach((name, value) -> literal(block, name, value));
        return block.toByteArray();
    }

    private static void literal(ByteArrayOutputStream block, String... nameAndValue) {
        block.write(0);
        for (String text : nameAndValue) {
            block.write(Math.min(text.length(), 127));
            for (int rest = text.length() - 127; rest >= 0; rest = rest < 128 ? -1 : rest >> 7) {
                block.write(rest < 128 ? rest : rest | 128);
            }
            block.writeBytes(text.getBytes(ISO_8859_1));
        }
    }

    private void read() {
        try {
            while (reads && protocol != Protocol.HTTP1) {
                if (protocol == Protocol.HTTP2) {
                    readH2Frame();
                } else {
                    readFrame();
                }
            }
            if (reads) {
                in.transferTo(OutputStream.nullOutputStream());
                ended.complete(null);
            }
        } catch (IOException _) {
            ended.complete(null);
        }
    }

    private void readH2Frame() throws IOException {
        int lengthAndType = in.readInt();
        int type = lengthAndType & 255;
        boolean isLast = (in.readByte() & H2_END_STREAM) != 0 || type == H2_RESET;
        int stream = in.readInt();
        readPart(stream, lengthAndType >>> 8, type == H2_DATA, isLast);
    }

    private void readFrame() throws IOException {
        int id = in.readInt();
        int length = in.readInt();
        int status = in.readUnsignedShort();
        in.skipNBytes(1);
        if (status == Frames.PASS) {
            pass = in.readInt();
        } else {
            readPart(id, length, status != Frames.NOTICE, status != Frames.NOTICE);
        }
    }

    private void readPart(int id, int length, boolean isBody, boolean isLast) throws IOException {
        Reply reply = replies.getOrDefault(id, new Reply());
        int kept = isBody ? Math.min(length, KEPT_BYTES - reply.start.size()) : 0;
        reply.start.writeBytes(in.readNBytes(kept));
        in.skipNBytes(length - kept);
        reply.bytes += isBody ? length : 0;
        if (isLast) {
            replies.remove(id);
            reply.whole.complete(reply);
        }
    }
}
