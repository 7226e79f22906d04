package gavel.node.web;

import gavel.core.host.Peer;
import gavel.node.port.Unread;
import gavel.protocol.Cluster;
import gavel.protocol.Moves;
import gavel.protocol.file.ClusterFile;
import gavel.wire.Digest;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.Router;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The public board. A validator's first shard serves it, since that has results first, and the others point there. */
public final class Board {
    private static final Page PAGE = new Page(Board.class, "board");

    private final Cluster cluster;
    private final Peer self;
    private final Moves moves;

    public Board(Cluster cluster, Peer self, Moves moves) {
        this.moves = moves;
        this.cluster = cluster;
        this.self = self;
    }

    /** Where a browser finds this validator's board. */
    public static String address(Cluster cluster, int validator) {
        return cluster.roster().member(validator).endpoints().getFirst().apiUrl() + "/";
    }

    /** The page and the keys that it checks with, without the answers to its questions. */
    public static void mountPage(Router router, Supplier<Cluster> cluster) {
        PAGE.mount(router);
        Map<Digest, Asset> files = new ConcurrentHashMap<>();
        router.get("/board/cluster.json").handler(http -> {
            Cluster present = cluster.get();
            files.computeIfAbsent(
                            present.placementId().orElse(present.id()),
                            _ -> new Asset("application/json", ClusterFile.FORMAT.encode(ClusterFile.of(present))))
                    .serve(http);
        });
    }

    /** Call it on each event loop. */
    public void mount(Router router) {
        if (self.shard() != 0) {
            router.get("/").handler(http -> {
                http.response()
                        .setStatusCode(302)
                        .putHeader(
                                HttpHeaders.LOCATION,
                                moves.endpoint(self.validator(), 0).apiUrl() + "/");
                Unread.end(http);
            });
            return;
        }
        mountPage(router, moves::cluster);
        new ShardRelay(Objects.requireNonNull(Vertx.currentContext()).owner(), cluster, self.validator(), moves)
                .mount(router);
    }
}
