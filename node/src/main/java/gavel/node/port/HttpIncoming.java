package gavel.node.port;

import gavel.protocol.api.Urls;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import java.util.Optional;

/** A request that came over HTTP. Make it on its event loop. */
public final class HttpIncoming implements Incoming {
    public static final String PROBLEM_TYPE = "application/problem+json";

    private final RoutingContext http;
    private final Context loop;
    private final Optional<Caller> caller;
    private final Charge charge;
    private final boolean wantsWire;
    private volatile boolean withoutQuorum;

    public HttpIncoming(RoutingContext http) {
        this.http = http;
        this.loop = http.vertx().getOrCreateContext();
        this.caller = Caller.of(http);
        this.charge = ServerLoop.of(http).orElseThrow().charge(http.response());
        this.wantsWire = Accept.prefersWire(http.request().getHeader(HttpHeaders.ACCEPT));
    }

    /** A route starts only while its connection is open, so every route's request has one. */
    @Override
    public Caller caller() {
        return caller.orElseThrow();
    }

    @Override
    public Charge charge() {
        return charge;
    }

    @Override
    public boolean isPost() {
        return http.request().method().equals(HttpMethod.POST);
    }

    @Override
    public String address() {
        return http.request().uri();
    }

    @Override
    public Optional<String> authorization() {
        return Optional.ofNullable(http.request().getHeader(HttpHeaders.AUTHORIZATION));
    }

    @Override
    public boolean wantsWire() {
        return wantsWire;
    }

    @Override
    public void readBody(BodyReader reader) {
        http.request()
                .handler(part -> reader.add(part.getBytes()))
                .exceptionHandler(_ -> reader.abandon())
                .endHandler(_ -> reader.end());
    }

    @Override
    public void execute(Runnable step) {
        loop.runOnContext(_ -> step.run());
    }

    @Override
    public Runnable after(long delayMs, Runnable step) {
        Vertx vertx = http.vertx();
        long timer = vertx.setTimer(Math.max(1, delayMs), _ -> execute(step));
        return () -> vertx.cancelTimer(timer);
    }

    /** The notice is the reply's head, so there is no second, and none where the status may yet be other than 200. */
    @Override
    public void notice(byte[] outlook) {
        boolean isOfEntries = isPost() && outlook.length > 0;
        if (isOfEntries
                && http.request().headers().contains(Urls.NOTICE_HEADER)
                && !http.response().headWritten()
                && begin(200)) {
            http.response()
                    .setChunked(true)
                    .putHeader(HttpHeaders.CONTENT_TYPE, mediaType())
                    .putHeader(Urls.NOTICE_HEADER, "1")
                    .writeHead();
        }
    }

    @Override
    public void markWithoutQuorum() {
        withoutQuorum = true;
    }

    @Override
    public void reply(byte[] body) {
        if (body.length > 0) {
            end(200, mediaType(), body);
        } else if (begin(204)) {
            Unread.end(http);
        }
    }

    @Override
    public void reply(String mediaType, SharedBody body) {
        if (begin(200)) {
            http.response().putHeader(HttpHeaders.CONTENT_TYPE, mediaType);
            Runnable giveBack = ServerLoop.of(http).orElseThrow().borrow(caller(), body);
            Unread.endShared(http, body.buffer()).onComplete(_ -> giveBack.run());
        }
    }

    @Override
    public void fail(int status, String detail, byte[] json) {
        if (status == 503 && begin(status)) {
            http.response().putHeader(HttpHeaders.RETRY_AFTER, "1");
        } else if (status == 401 && begin(status)) {
            http.response().putHeader("www-authenticate", "Gavel");
        }
        end(status, PROBLEM_TYPE, json);
    }

    private String mediaType() {
        return wantsWire ? Urls.WIRE_TYPE : "application/json";
    }

    private boolean isOpen() {
        return !http.response().ended() && !http.response().closed();
    }

    /** Returns false if it is too late for a head. */
    private boolean begin(int status) {
        HttpServerResponse response = http.response();
        if (!isOpen() || response.headWritten()) {
            return false;
        }
        response.setStatusCode(status);
        if (withoutQuorum) {
            response.putHeader(Urls.WITHOUT_QUORUM_HEADER, "true");
        }
        return true;
    }

    private void end(int status, String mediaType, byte[] body) {
        if (begin(status)) {
            http.response().putHeader(HttpHeaders.CONTENT_TYPE, mediaType);
        }
        if (isOpen()) {
            Unread.end(http, Unread.wrap(body));
        }
    }
}
