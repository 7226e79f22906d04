package gavel.cli.desk;

import gavel.cli.Errors;
import gavel.cli.Failure;
import gavel.protocol.file.Json;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;
import java.util.Map;

/** A JSON reply to the desk's page. */
record Answer(int status, Object body) {
    static Answer problem(int status, String detail) {
        return new Answer(status, Map.of("detail", detail));
    }

    /** In the words that the command line would use. */
    static Answer failure(Throwable error) {
        Failure failure = Errors.explain(error);
        int status = switch (failure.exit()) {
            case BAD_INPUT -> 400;
            case FAILED -> 409;
            case UNAVAILABLE -> 503;
            default -> 500;
        };
        return problem(status, String.valueOf(failure.getMessage()));
    }

    void send(RoutingContext http) {
        http.response()
                .setStatusCode(status)
                .putHeader(HttpHeaders.CONTENT_TYPE, "application/json")
                // Amounts must not reach the browser's disk.
                .putHeader(HttpHeaders.CACHE_CONTROL, "no-store")
                .putHeader("x-content-type-options", "nosniff")
                .end(Buffer.buffer(Json.encode(body)));
    }
}
