package gavel.cli.desk;

import com.fasterxml.jackson.databind.node.ObjectNode;
import gavel.cli.Errors;
import gavel.cli.Failure;
import gavel.client.trader.BookNotSet;
import gavel.client.trader.NothingSent;
import gavel.client.trader.Outcome;
import gavel.client.trader.Saved;
import gavel.client.trader.Slip;
import gavel.protocol.file.Json;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Optional;

/**
 * A JSON reply of the desk's API.
 *
 * @param body bytes are taken for JSON as they are
 * @param acknowledgement that of a bid document, which becomes a field of the body
 */
record Answer(int status, Object body, Optional<String> acknowledgement) {
    /** A 401 would say that the call had changed nothing. */
    private static final Answer WITHHELD =
            problem(410, "Your user was removed meanwhile, so the desk does not say what came of this.");

    Answer(int status, Object body) {
        this(status, body, Optional.empty());
    }

    /**
     * @param slips the kinds that lacked consent
     * @param unsetBook whether a book was sent, and will never count
     * @param overtaken whether all that stopped it is an instruction that may be later
     */
    record Problem(String detail, List<Slip.Kind> slips, boolean unsetBook, boolean overtaken) {}

    static Answer problem(int status, String detail) {
        return new Answer(status, new Problem(detail, List.of(), false, false));
    }

    /** In the words that the command line would use. The error is a future's, which wraps what was thrown. */
    static Answer failure(Throwable error) {
        if (error.getCause() instanceof User.Forbidden forbidden) {
            return problem(403, String.valueOf(forbidden.getMessage()));
        }
        Failure failure = Errors.explain(error);
        int status = switch (failure.exit()) {
            case BAD_INPUT -> 400;
            case FAILED -> 409;
            case UNAVAILABLE -> 503;
            default -> 500;
        };
        List<Slip.Kind> slips = error.getCause() instanceof NothingSent stopped
                ? stopped.slips().stream().map(Slip::kind).distinct().toList()
                : List.of();
        return new Answer(
                status,
                new Problem(
                        String.valueOf(failure.getMessage()),
                        slips,
                        error.getCause() instanceof BookNotSet,
                        error.getCause() instanceof NothingSent late && late.isOvertaken()));
    }

    /** Whether it says of an instruction that all is as was asked. */
    boolean isSuccess() {
        return switch (body) {
            case Outcome outcome -> outcome.conclusion() == Outcome.Conclusion.CONFIRMED;
            case Booked booked -> booked.verdict() == Outcome.Conclusion.CONFIRMED;
            case Saved saved -> saved.conclusion() == Outcome.Conclusion.CONFIRMED;
            default -> false;
        };
    }

    byte[] json() {
        return body instanceof byte[] json
                ? json
                : Json.encode(acknowledgement
                        .<Object>map(xml ->
                                Json.mapper().<ObjectNode>valueToTree(body).put("acknowledgement", xml))
                        .orElse(body));
    }

    /** Every reply leaves here, so none reaches a user who has been removed since its call came. */
    void send(RoutingContext http) {
        (Gate.hasLeft(http) ? WITHHELD : this).write(http);
    }

    private void write(RoutingContext http) {
        byte[] json = json();
        Optional<byte[]> encrypted = PageCipher.of(http).map(page -> page.encryptAnswer(json));
        http.response()
                .setStatusCode(status)
                .putHeader(
                        HttpHeaders.CONTENT_TYPE,
                        encrypted.isPresent() ? "application/octet-stream" : "application/json")
                // Amounts must not reach the browser's disk.
                .putHeader(HttpHeaders.CACHE_CONTROL, "no-store")
                .putHeader("x-content-type-options", "nosniff")
                .end(Buffer.buffer(encrypted.orElse(json)));
    }
}
