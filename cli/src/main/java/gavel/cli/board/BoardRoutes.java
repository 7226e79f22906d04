package gavel.cli.board;

import gavel.cli.Shifts;
import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Doubt;
import gavel.client.Reader;
import gavel.node.web.Board;
import gavel.node.web.LoopbackServer;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Urls;
import gavel.wire.Digest;
import gavel.wire.Wire;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/**
 * Answers the board's questions at the addresses where a validator does, but with what the client has verified or has
 * heard from 2q - n validators.
 */
final class BoardRoutes {
    private static final String AUCTION = Urls.auction(":auction");
    private static final String SHARD = "/board/shards/:shard";

    /** The page asks for no wait when it wants to know at once that all is well, and an inquiry takes a moment. */
    private static final int LEAST_WAIT_MS = 1_000;

    private final Shifts<Client> shifts;

    BoardRoutes(Shifts<Client> shifts) {
        this.shifts = shifts;
    }

    void mount(Router router) {
        Board.mountPage(router, () -> shifts.current().cluster());
        serve(router, Urls.AUCTIONS, http -> auctions(http, shifts.current()));
        serve(router, AUCTION + "/listing", http -> reader().listing(auction(http)));
        serve(router, AUCTION + "/result", http -> polled(http, reader().result(auction(http))));
        serve(router, AUCTION + "/lots/:lot", http -> polled(http, reader().lot(auction(http), number(http, "lot"))));
        serve(router, AUCTION + "/lots/:lot/bulletin", this::bulletin);
        for (String shard : new String[] {"", SHARD}) {
            serve(router, shard + Urls.STATUS, http -> Survey.of(shifts.current(), number(http, "shard")));
            serve(router, shard + AUCTION + "/rows", this::rows);
        }
    }

    private Reader reader() {
        return shifts.current().reader();
    }

    private CompletableFuture<Replies.Auctions> auctions(RoutingContext http, Client client) {
        Doubt doubt = new Doubt();
        Reader doubting = client.reader().despite(doubt);
        CompletableFuture<List<AuctionInfo>> listed = doubting.auctions();
        return doubting.successor()
                .thenComposeAsync(
                        successor -> successor.isPresent()
                                ? auctions(http, shifts.after(client))
                                : listed.thenApply(all -> {
                                    if (doubt.isRaised()) {
                                        http.response().putHeader(Urls.WITHOUT_QUORUM_HEADER, "true");
                                    }
                                    return new Replies.Auctions(all, Optional.empty());
                                }),
                        Thread::startVirtualThread);
    }

    private CompletableFuture<Replies.Pages> rows(RoutingContext http) {
        int shard = number(http, "shard");
        int page = number(http, "page");
        return longest(reader().lot(auction(http), number(http, "lot")))
                .thenCompose(lot -> longest(reader().pages(lot, shard, page)));
    }

    private CompletableFuture<Replies.Pages> bulletin(RoutingContext http) {
        int page = number(http, "page");
        return longest(reader().lot(auction(http), number(http, "lot")))
                .thenCompose(lot -> longest(reader().bulletinPages(lot, page)));
    }

    private static void serve(Router router, String path, Function<RoutingContext, CompletableFuture<?>> read) {
        router.get(path).handler(http -> {
            CompletableFuture<byte[]> reply = CompletableFuture.completedFuture(http)
                    .thenCompose(it -> read.apply(it).thenApply(Wire::encode));
            Future.fromCompletionStage(reply, http.vertx().getOrCreateContext())
                    .onSuccess(bytes -> http.response()
                            .putHeader(HttpHeaders.CONTENT_TYPE, Urls.WIRE_TYPE)
                            .end(Buffer.buffer(bytes)))
                    .onFailure(error -> fail(http, error));
        });
    }

    private static void fail(RoutingContext http, Throwable error) {
        Throwable cause = error instanceof CompletionException ? Objects.requireNonNull(error.getCause()) : error;
        String detail = String.valueOf(cause.getMessage());
        switch (cause) {
            case TimeoutException _ -> http.response().setStatusCode(204).end();
            case ClusterException it -> LoopbackServer.fail(http, it.isRefusal() ? 404 : 503, detail);
            case IllegalArgumentException _, IndexOutOfBoundsException _ -> LoopbackServer.fail(http, 400, detail);
            default -> http.fail(cause);
        }
    }

    /** The end of the wait also ends the inquiry. */
    private static <T> CompletableFuture<T> polled(RoutingContext http, CompletableFuture<T> answer) {
        int waitMs = Math.clamp(number(http, "waitMs"), LEAST_WAIT_MS, Limits.LONGEST_WAIT_MS);
        return longest(answer).orTimeout(waitMs, TimeUnit.MILLISECONDS);
    }

    private static <T> CompletableFuture<T> longest(CompletableFuture<T> answer) {
        return answer.orTimeout(Limits.LONGEST_WAIT_MS, TimeUnit.MILLISECONDS);
    }

    private static Digest auction(RoutingContext http) {
        return Digest.fromHex(Objects.requireNonNull(http.pathParam("auction")));
    }

    /** From the path or the query, and 0 if it is in neither. */
    private static int number(RoutingContext http, String name) {
        return Integer.parseInt(http.request().getParam(name, "0"));
    }
}
