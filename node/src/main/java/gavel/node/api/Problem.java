package gavel.node.api;

import gavel.node.Release;
import gavel.node.watch.Overload;
import gavel.protocol.Edition;
import gavel.protocol.api.Urls;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Ends a request with an RFC 9457 error. Clients compare details across validators, so a detail names no process. */
final class Problem extends RuntimeException {
    private static final long serialVersionUID = 1;

    enum Kind {
        MALFORMED(400, "The request is malformed"),
        UNAUTHORIZED(401, "The request needs a valid pass"),
        FORBIDDEN(403, "The pass is not for this account"),
        NOT_FOUND(404, "There is no such thing"),
        WRONG_METHOD(405, "The address does not take this method"),
        TOO_SLOW(408, "The body did not arrive in time"),
        ARCHIVED(Urls.ARCHIVED_STATUS, "The auction is in the archive"),
        CANCELLED(410, "The auction was cancelled"),
        TOO_LARGE(413, "The request is too large"),
        WRONG_SHARD(421, "The account lives in another shard"),
        TOO_OLD(426, "The program or the validators must be upgraded"),
        BUG(500, "The validator failed"),
        BUSY(503, "This validator has more than it can take now"),
        NOT_READY(503, "This validator cannot answer yet");

        private final int status;
        private final String title;

        Kind(int status, String title) {
            this.status = status;
            this.title = title;
        }
    }

    record Body(String type, String title, int status, String detail) {}

    final Kind kind;
    private final String detail;
    private final @Nullable Overload overload;

    Problem(Kind kind, String detail) {
        this(kind, detail, null);
    }

    private Problem(Kind kind, String detail, @Nullable Overload overload) {
        super(detail, null, false, false);
        this.overload = overload;
        this.kind = kind;
        this.detail = detail;
    }

    static Problem otherRelease(boolean isLater) {
        return new Problem(
                Kind.TOO_OLD,
                "the validators run Gavel %s, and take only edition=%d: %s"
                        .formatted(
                                Release.VERSION,
                                Edition.NEWEST.number(),
                                isLater
                                        ? "use that release until they upgrade"
                                        : "upgrade this program to that release"));
    }

    static Problem busy(Overload cause, String detail) {
        return new Problem(Kind.BUSY, detail, cause);
    }

    Optional<Overload> overload() {
        return Optional.ofNullable(overload);
    }

    Body body() {
        String name = kind.name().toLowerCase(Locale.ROOT).replace('_', '-');
        return new Body("urn:gavel:problem:" + name, kind.title, kind.status, detail);
    }
}
