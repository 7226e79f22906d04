package gavel.cli.desk;

import gavel.client.sheet.Sheet;
import gavel.node.net.ListeningTransport;
import gavel.node.web.Page;
import gavel.protocol.file.Json;
import gavel.wire.Digest;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.ext.web.Route;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.BodyHandler;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Serves a {@link Desk} and its page, on the loopback alone. */
final class DeskServer implements AutoCloseable {
    private static final String AUCTION = "/api/auctions/:auction/";

    private final Gate gate = new Gate();
    private final Tickets tickets = new Tickets();
    private final Executor threads =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    private final ListeningTransport transport = new ListeningTransport();
    private final Vertx vertx = transport.vertx(new VertxOptions().setEventLoopPoolSize(1));

    /** Returns the address to open, which is as secret as the account's key while the desk runs. */
    String listen(Desk desk, int port) throws IOException {
        try {
            int opened = vertx.createHttpServer(new HttpServerOptions().setHttp2ClearTextEnabled(false))
                    .requestHandler(routes(desk))
                    .listen(port, Gate.HOST)
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join()
                    .actualPort();
            transport.accept();
            return gate.address(opened);
        } catch (CompletionException e) {
            throw new IOException("cannot listen on port " + port + ": " + e.getCause(), e);
        }
    }

    @Override
    public void close() {
        vertx.close().await();
    }

    private Router routes(Desk desk) {
        Router router = Router.router(vertx);
        router.route().handler(gate::requireOwnOrigin);
        new Page(DeskServer.class, "desk").mount(router);
        router.route().handler(gate::requireToken);
        router.post().handler(BodyHandler.create(false).setBodyLimit(Sheet.MAX_BYTES));

        router.get("/api/answers/:ticket")
                .handler(http -> tickets.collect(Objects.requireNonNull(http.pathParam("ticket")))
                        .send(http));
        serve(router.get("/api/heard"), _ -> desk.heard());
        serve(router.get("/api/overview"), _ -> desk.overview());
        serve(router.get("/api/pulse"), http -> desk.pulse(http.request().getParam("name", "")));
        serve(router.get("/api/sending"), _ -> desk.sending());
        serve(router.get(AUCTION + "lots"), http -> desk.lots(auction(http)));
        serve(router.get(AUCTION + "end"), http -> desk.end(auction(http)));
        serve(router.get(AUCTION + "bids"), http -> desk.stored(auction(http)));
        serve(router.post(AUCTION + "refresh"), http -> desk.refresh(auction(http)));
        serve(router.post(AUCTION + "glance"), http -> desk.glance(auction(http), body(http, Desk.Glance.class)));
        serve(router.get(AUCTION + "winnings"), http -> desk.winnings(auction(http)));
        serve(router.get(AUCTION + "offer"), http -> desk.offer(auction(http)));
        serve(
                router.post(AUCTION + "preview-again"),
                http -> desk.previewAgain(auction(http), flag(http, "leftOut"), force(http)));
        serve(
                router.post(AUCTION + "preview"),
                http -> desk.preview(auction(http), body(http, Desk.Typed.class), force(http)));
        serve(
                router.post(AUCTION + "preview-file"),
                http -> desk.preview(auction(http), fileName(http), bytes(http), force(http)));
        serve(
                router.post(AUCTION + "place"),
                http -> desk.place(auction(http), body(http, Desk.Confirmed.class), force(http)));
        serve(
                router.post(AUCTION + "replace"),
                http -> desk.replace(auction(http), body(http, Desk.Replacement.class), force(http)));
        serve(
                router.post(AUCTION + "withdraw"),
                http -> desk.withdraw(auction(http), body(http, Desk.Withdrawals.class)));
        serve(
                router.post(AUCTION + "preview-replacing"),
                http -> desk.previewReplacing(auction(http), fileName(http), bytes(http), force(http)));
        serve(
                router.post(AUCTION + "preview-withdrawing"),
                http -> desk.previewWithdrawing(auction(http), fileName(http), bytes(http)));
        serve(
                router.post(AUCTION + "replace-all"),
                http -> desk.replaceAll(auction(http), body(http, Desk.ConfirmedChanges.class), force(http)));
        serve(
                router.post(AUCTION + "withdraw-all"),
                http -> desk.withdrawAll(auction(http), body(http, Desk.ConfirmedChanges.class)));

        Answer tooLarge = Answer.problem(413, "The file is larger than " + (Sheet.MAX_BYTES >> 20) + " MiB.");
        return router.errorHandler(413, tooLarge::send);
    }

    /** Each action has a thread of its own, so that those which wait for validators hold up no other. */
    private void serve(Route route, Function<RoutingContext, Object> action) {
        route.handler(http -> {
            CompletableFuture<Answer> answer = CompletableFuture.supplyAsync(() -> action.apply(http), threads)
                    .handle((body, error) -> error == null ? new Answer(200, body) : Answer.failure(error));
            boolean collects = "respond-async".equals(http.request().getHeader("prefer"));
            Future.fromCompletionStage(collects ? tickets.soon(answer) : answer, vertx.getOrCreateContext())
                    .onSuccess(it -> it.send(http));
        });
    }

    private static Digest auction(RoutingContext http) {
        return Digest.fromHex(Objects.requireNonNull(http.pathParam("auction")));
    }

    private static String fileName(RoutingContext http) {
        return http.request().getParam("name", "the file");
    }

    private static boolean force(RoutingContext http) {
        return flag(http, "force");
    }

    private static boolean flag(RoutingContext http, String name) {
        return Boolean.parseBoolean(http.request().getParam(name));
    }

    private static byte[] bytes(RoutingContext http) {
        return Objects.requireNonNullElseGet(http.body().buffer(), Buffer::buffer)
                .getBytes();
    }

    private static <T> T body(RoutingContext http, Class<T> type) {
        return Json.decode(type, bytes(http));
    }
}
