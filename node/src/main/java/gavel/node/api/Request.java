package gavel.node.api;

import gavel.node.port.Caller;
import gavel.node.port.Departed;
import gavel.node.port.FairQueue;
import gavel.node.port.Incoming;
import gavel.node.port.SharedBody;
import gavel.node.watch.Overload;
import gavel.protocol.Edition;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Urls;
import gavel.protocol.file.Json;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request. Read its parameters on its event loop, where its route starts; reply from any thread. Only the
 * first reply counts.
 */
final class Request {
    private static final Pattern DIGITS = Pattern.compile("[0-9]{1,10}");
    private static final Logger LOG = LoggerFactory.getLogger(Request.class);

    /** An event loop encodes no reply that takes more. */
    private static final int SMALL_BYTES = 32 << 10;

    private final Map<String, String> pathParameters;
    private final Consumer<Overload> onBusy;
    private final FairQueue encoders;
    private volatile Incoming incoming;

    /** One whose replies are all small. */
    Request(Incoming incoming, Map<String, String> pathParameters) {
        this(incoming, pathParameters, _ -> {}, new FairQueue(Runnable::run, 1, Duration.ZERO, 1));
    }

    /**
     * @param onBusy is told the cause if the request fails as busy
     * @param encoders where large replies are encoded
     */
    Request(Incoming incoming, Map<String, String> pathParameters, Consumer<Overload> onBusy, FairQueue encoders) {
        this.onBusy = onBusy;
        this.encoders = encoders;
        this.incoming = incoming;
        this.pathParameters = pathParameters;
    }

    /** Call it before its route starts. It throws unless the request is within the limits that all routes have. */
    void begin() {
        if (Incoming.parametersIn(incoming.address()) > Limits.PARAMETERS) {
            throw new Problem(Problem.Kind.TOO_LARGE, "a request has at most " + Limits.PARAMETERS + " parameters");
        }
        if (pathParameters.values().stream().anyMatch(part -> part.length() > Limits.PATH_PART)) {
            throw new Problem(
                    Problem.Kind.MALFORMED, "a part of the path has at most " + Limits.PATH_PART + " characters");
        }
        Departed departed = new Departed(caller(), wantsWire());
        incoming.charge().whenOver(() -> incoming = departed);
    }

    /** Runs a parser, whose IllegalArgumentException is the client's fault. */
    static <T> T parse(String what, Supplier<T> parser) {
        try {
            return parser.get();
        } catch (IllegalArgumentException e) {
            throw new Problem(Problem.Kind.MALFORMED, what + ": " + e.getMessage());
        }
    }

    Incoming incoming() {
        return incoming;
    }

    Caller caller() {
        return incoming.caller();
    }

    boolean wantsWire() {
        return incoming.wantsWire();
    }

    String path(String name) {
        return Objects.requireNonNull(pathParameters.get(name));
    }

    boolean namesAuction() {
        return pathParameters.containsKey("auction");
    }

    Digest auction() {
        return parse("the auction id is not 64 hex digits", () -> Digest.fromHex(path("auction")));
    }

    /** A parameter of the path, or else of the query. */
    Optional<String> text(String name) {
        return Optional.ofNullable(pathParameters.get(name))
                .or(() -> parse("the query", () -> Query.of(incoming.address()).get(name)));
    }

    /** A whole number from 0 to {@code most}. */
    Optional<Integer> number(String name, int most) {
        return text(name).map(text -> number(name, text, most));
    }

    /** Turns away a program of another release, which would misread the answer. */
    void requireEdition() {
        int edition = number(Urls.EDITION, Integer.MAX_VALUE).orElse(0);
        if (edition != Edition.NEWEST.number()) {
            throw Problem.otherRelease(edition > Edition.NEWEST.number());
        }
    }

    /** The same, but a reader of JSON need name none, since it passes over the fields that it does not know. */
    void checkEdition() {
        if (wantsWire() || text(Urls.EDITION).isPresent()) {
            requireEdition();
        }
    }

    /** One to {@code mostCount} positions, with commas between them. */
    List<Integer> positions(String name, int mostCount) {
        String[] parts = text(name).orElse("").split(",", mostCount + 1);
        if (parts.length > mostCount) {
            throw new Problem(Problem.Kind.TOO_LARGE, "a request has at most " + mostCount + " " + name);
        }
        return Stream.of(parts)
                .map(part -> number("each of " + name, part, Integer.MAX_VALUE))
                .toList();
    }

    /** Where a list starts. */
    int position(String name) {
        return number(name, Integer.MAX_VALUE / 2).orElse(0);
    }

    int waitMs() {
        return number("waitMs", Limits.LONGEST_WAIT_MS).orElse(0);
    }

    /** Runs {@code step} here. A {@link Problem} from it becomes the reply, and a bug fails this request alone. */
    void guard(Runnable step) {
        try {
            step.run();
        } catch (Problem problem) {
            fail(problem);
        } catch (RuntimeException bug) {
            fail(logged(bug));
        }
    }

    /** Guards {@code step} in this connection's turn on another thread, unless the request is over by then. */
    void on(FairQueue queue, Runnable step) {
        on(queue, 1, step);
    }

    void on(FairQueue queue, int weight, Runnable step) {
        if (!queue.offer(caller(), weight, unlessOver(step))) {
            refuseAsBusy();
        }
    }

    /** What to queue for {@code step}. It is guarded, and once the request is over it does nothing and holds nothing. */
    Runnable unlessOver(Runnable step) {
        return incoming.charge().unlessOver(() -> guard(step));
    }

    void refuseAsBusy() {
        caller().refusedAsBusy();
        fail(Problem.busy(Overload.THREAD_QUEUE, "too many requests are waiting"));
    }

    /** Guards {@code step} on the request's loop, unless its connection is to close. */
    void onLoop(Runnable step) {
        incoming.execute(() -> {
            if (caller().isOpen()) {
                guard(step);
            }
        });
    }

    /** Runs {@code step} on the request's loop after a wait, unless the request is over by then. Returns what cancels it. */
    Runnable after(long delayMs, Runnable step) {
        return incoming.charge().timer(() -> guard(step), due -> incoming.after(delayMs, due));
    }

    /** Empty so far. Unless it is closed, it lasts as long as the request. */
    Room room() {
        return new Room(incoming.charge());
    }

    /** Decodes a body, whose objects can take ten times its bytes. They are charged for as long as the request lasts. */
    <T> T decode(String what, Class<T> type, byte[] body) {
        return parse(what, () -> {
            room().accept(Wire.decodedBytes(type, ByteBuffer.wrap(body)));
            return Wire.decode(type, body);
        });
    }

    byte[] encode(LongConsumer room, Object value) {
        return wantsWire() ? Wire.encodeWithin(room, value) : Json.encodeWithin(room, value);
    }

    /** For any thread. The value is not charged, so it must be small, or be kept anyway, or have had its {@link #room}. */
    void reply(Object value) {
        onLoop(() -> encodeIfSmall(value).ifPresentOrElse(incoming::reply, () -> on(encoders, () -> replyHere(value))));
    }

    /** The same, but it encodes on this thread, which must be a reader's. */
    void replyHere(Object value) {
        send(value, Incoming::reply);
    }

    /** The same for one reply of several. */
    void replyInPart(Object value) {
        send(value, Incoming::replyInPart);
    }

    /** The answers to entries wait for no other thread, and are at most a few times as large as those. */
    void replyToBids(Answers answers) {
        onLoop(() -> incoming.reply(wantsWire() ? Wire.encode(answers) : Json.encode(answers)));
    }

    private void send(Object value, BiConsumer<Incoming, byte[]> transport) {
        Room room = room();
        byte[] encoded = encode(room, value);
        room.shrinkTo(encoded.length);
        onLoop(() -> {
            // The transport counts it from here on.
            room.close();
            transport.accept(incoming, encoded);
        });
    }

    private Optional<byte[]> encodeIfSmall(Object value) {
        try {
            return Optional.of(encode(Request::requireSmall, value));
        } catch (Problem _) {
            return Optional.empty();
        }
    }

    private static void requireSmall(long bytes) {
        if (bytes > SMALL_BYTES) {
            throw new Problem(Problem.Kind.TOO_LARGE, "the reply is not small");
        }
    }

    /** Sends a body that is kept for everybody. */
    void replyShared(SharedBody body) {
        replyFile(wantsWire() ? Urls.WIRE_TYPE : "application/json", body);
    }

    void replyFile(String mediaType, SharedBody body) {
        onLoop(() -> incoming.reply(mediaType, body));
    }

    /** Says that what was asked for does not exist yet. */
    void replyNotYet() {
        replyEmpty();
    }

    void replyEmpty() {
        onLoop(() -> incoming.reply(new byte[0]));
    }

    void fail(Problem problem) {
        incoming.execute(() -> failNow(problem));
    }

    /** Only on the request's loop. */
    void failNow(Problem problem) {
        problem.overload().ifPresent(onBusy);
        Problem.Body body = problem.body();
        incoming.fail(body.status(), body.detail(), Json.encode(body));
    }

    static Problem logged(@Nullable Throwable bug) {
        LOG.error("a request failed", bug);
        return new Problem(Problem.Kind.BUG, "its log has the cause");
    }

    private static int number(String name, String text, int most) {
        if (!DIGITS.matcher(text).matches() || Long.parseLong(text) > most) {
            throw new Problem(Problem.Kind.MALFORMED, name + " must be a whole number from 0 to " + most);
        }
        return Integer.parseInt(text);
    }
}
