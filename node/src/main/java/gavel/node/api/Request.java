package gavel.node.api;

import gavel.node.port.Caller;
import gavel.node.port.FairQueue;
import gavel.node.port.Incoming;
import gavel.node.watch.Overload;
import gavel.protocol.Edition;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Urls;
import gavel.protocol.file.Json;
import gavel.wire.Digest;
import gavel.wire.Wire;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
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

    private final Incoming incoming;
    private final Map<String, String> pathParameters;
    private final Consumer<Overload> onBusy;
    private volatile @Nullable Map<String, List<String>> queryParameters;

    Request(Incoming incoming, Map<String, String> pathParameters) {
        this(incoming, pathParameters, _ -> {});
    }

    /** @param onBusy is told the cause if the request fails as busy */
    Request(Incoming incoming, Map<String, String> pathParameters, Consumer<Overload> onBusy) {
        this.onBusy = onBusy;
        this.incoming = incoming;
        this.pathParameters = pathParameters;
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
        return Optional.ofNullable(pathParameters.get(name)).or(() -> parse("the query", () -> query(name)));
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
        inTurnOf(caller(), queue, weight, step);
    }

    /** The same in a turn that it shares with the other requests of {@code sender}. */
    void inTurnOf(Object sender, FairQueue queue, int weight, Runnable step) {
        boolean queued = queue.offer(sender, weight, incoming.charge().unlessOver(() -> guard(step)));
        if (!queued) {
            caller().refusedAsBusy();
            fail(Problem.busy(Overload.THREAD_QUEUE, "too many requests are waiting"));
        }
    }

    void onLoop(Runnable step) {
        incoming.execute(() -> guard(step));
    }

    /** Runs {@code step} on the request's loop after a wait, unless the request is over by then. Returns what cancels it. */
    Runnable after(long delayMs, Runnable step) {
        return incoming.charge().timer(() -> guard(step), due -> incoming.after(delayMs, due));
    }

    byte[] encode(Object value) {
        return wantsWire() ? Wire.encode(value) : Json.encode(value);
    }

    /** Encodes on the event loop, which suits a small reply from the core's thread. */
    void reply(Object value) {
        onLoop(() -> incoming.reply(encode(value)));
    }

    /** Sends what {@link #encode} made. */
    void replyEncoded(byte[] encoded) {
        onLoop(() -> incoming.reply(encoded));
    }

    /** The same for a body that is kept for everybody. */
    void replyShared(Incoming.SharedBody body) {
        replyFile(wantsWire() ? Urls.WIRE_TYPE : "application/json", body);
    }

    void replyFile(String mediaType, Incoming.SharedBody body) {
        onLoop(() -> incoming.reply(mediaType, body));
    }

    /** Says that what was asked for does not exist yet. */
    void replyNotYet() {
        replyEmpty();
    }

    void replyEmpty() {
        replyEncoded(new byte[0]);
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

    /** Names are matched whatever their case. */
    private Optional<String> query(String name) {
        Map<String, List<String>> parameters = queryParameters;
        if (parameters == null) {
            parameters = new QueryStringDecoder(incoming.address()).parameters();
            queryParameters = parameters;
        }
        return parameters.entrySet().stream()
                .filter(parameter -> parameter.getKey().equalsIgnoreCase(name))
                .map(parameter -> parameter.getValue().getFirst())
                .findFirst();
    }

    private static int number(String name, String text, int most) {
        if (!DIGITS.matcher(text).matches() || Long.parseLong(text) > most) {
            throw new Problem(Problem.Kind.MALFORMED, name + " must be a whole number from 0 to " + most);
        }
        return Integer.parseInt(text);
    }
}
