package gavel.cli.desk;

import com.fasterxml.jackson.databind.node.TextNode;
import gavel.client.trader.Bids;
import gavel.client.trader.Progress;
import gavel.client.trader.Statement;
import gavel.node.web.LoopbackServer;
import gavel.node.web.Page;
import gavel.protocol.file.Json;
import gavel.sheet.Sheet;
import gavel.wire.Digest;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.Route;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.BodyHandler;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** Serves a {@link Desk} and its page, on the loopback alone. */
final class DeskServer implements AutoCloseable {
    private static final String AUCTION = "/api/auctions/:auction/";

    private final Gate gate = new Gate();
    private final Tickets tickets = new Tickets();
    private final Executor threads =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    private final LoopbackServer server = new LoopbackServer();

    /** Returns the address to open, which is as secret as the account's key while the desk runs. */
    String listen(Supplier<Desk> desk, int port) throws IOException {
        return gate.address(server.listen(port, router -> {
            new Page(DeskServer.class, "desk").mount(router);
            addApi(router, desk);
        }));
    }

    @Override
    public void close() {
        server.close();
    }

    void addApi(Router router, Supplier<Desk> desk) {
        router.get("/api/proof").handler(gate::prove);
        router.route().handler(gate::recognisePage);
        // Its status stands for the earlier call's, so a 401 here would say that an earlier desk had changed nothing.
        router.get("/api/answers/:ticket").handler(http -> {
            String ticket = Objects.requireNonNull(http.pathParam("ticket"));
            (gate.hasToken(http) ? tickets.collect(ticket) : Tickets.GONE).send(http);
        });
        router.route().handler(gate::requireToken);
        // Given a form's type, the next handler would decode the body, and log what it cannot.
        router.post().handler(http -> {
            http.request().headers().remove(HttpHeaders.CONTENT_TYPE);
            http.next();
        });
        router.post().handler(BodyHandler.create(false).setBodyLimit(Sheet.MAX_BYTES));

        serve(
                router.get("/api/overview"),
                (http, _) ->
                        stored(http) ? desk.get().storedOverview() : desk.get().overview());
        serve(router.post("/api/files/:kind"), (http, _) -> Form.read(kind(http), fileName(http), bytes(http)));
        serve(router.get(AUCTION + "bids"), (http, progress) -> statement(desk.get(), http, progress));
        serve(router.get(AUCTION + "listing"), (http, _) -> desk.get().listing(auction(http)));
        serve(router.get(AUCTION + "pulse"), (http, _) -> desk.get().pulse(auction(http)));
        serve(router.get(AUCTION + "end"), (http, _) -> desk.get().end(auction(http)));
        serve(router.get(AUCTION + "awards"), (http, _) -> desk.get().awards(auction(http)));
        serve(router.post(AUCTION + "plan"), (http, _) -> desk.get().plan(auction(http), form(http)));
        serve(
                router.post(AUCTION + "send"),
                (http, job) -> desk.get().send(auction(http), form(http), job, job.presence.caller()));
        serve(
                router.post(AUCTION + "book"),
                (http, job) -> desk.get()
                        .set(auction(http), Json.decode(Form.Book.class, bytes(http)), job, job.presence.caller()));

        Answer tooLarge = Answer.problem(413, "The file or book is larger than " + (Sheet.MAX_BYTES >> 20) + " MiB.");
        router.errorHandler(413, tooLarge::send);
    }

    /** Each action has a thread of its own, so that those which wait for validators hold up no other. */
    private void serve(Route route, BiFunction<RoutingContext, Tickets.Job, Object> action) {
        route.handler(http -> {
            Tickets.Job job = new Tickets.Job(new Presence(http));
            var _ = CompletableFuture.supplyAsync(() -> action.apply(http, job), threads)
                    .handle((body, error) -> error == null ? new Answer(200, body) : Answer.failure(error))
                    .thenAccept(job.answer::complete);
            boolean collects = "respond-async".equals(http.request().getHeader("prefer"));
            Future.fromCompletionStage(
                            collects ? tickets.soon(job) : job.answer,
                            http.vertx().getOrCreateContext())
                    .onSuccess(answer -> {
                        job.presence.isAnswered();
                        answer.send(http);
                    });
        });
    }

    /** Every book that was set adds its rows to the earlier amounts, so a program can ask to go without them. */
    private static Statement statement(Desk desk, RoutingContext http, Progress progress) {
        String earlier = http.request().getParam("earlier", "true");
        Bids bids = Boolean.parseBoolean(earlier)
                ? desk.bids(auction(http))
                : desk.bids(auction(http)).recent();
        Statement all = stored(http) ? bids.storedStatement() : bids.statement(progress);
        return Boolean.parseBoolean(earlier) || earlier.equals("recent")
                ? all
                : new Statement(all.auction(), all.bids(), List.of(), all.exposure(), all.caveats());
    }

    private static Digest auction(RoutingContext http) {
        return Digest.fromHex(Objects.requireNonNull(http.pathParam("auction")));
    }

    private static String fileName(RoutingContext http) {
        return http.request().getParam("name", "the file");
    }

    private static Form.Kind kind(RoutingContext http) {
        return Json.decode(Form.Kind.class, TextNode.valueOf(http.pathParam("kind")));
    }

    /** Whether the answer is to come from the folder alone. */
    private static boolean stored(RoutingContext http) {
        return Boolean.parseBoolean(http.request().getParam("stored"));
    }

    private static byte[] bytes(RoutingContext http) {
        byte[] body = Objects.requireNonNullElseGet(http.body().buffer(), Buffer::buffer)
                .getBytes();
        return PageCipher.of(http).map(page -> page.decryptRequest(body)).orElse(body);
    }

    private static Form form(RoutingContext http) {
        return Json.decode(Form.class, bytes(http));
    }
}
