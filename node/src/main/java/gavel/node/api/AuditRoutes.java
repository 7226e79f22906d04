package gavel.node.api;

import static gavel.core.host.Archived.Part.BIDS;

import gavel.client.exchange.Imports;
import gavel.core.lane.LaneStore;
import gavel.core.log.LogArchive;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Names;
import gavel.protocol.api.Replies;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.LaneId;
import gavel.protocol.ledger.HandoverProof;
import gavel.protocol.opening.ChunkId;
import gavel.wire.Digest;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * What an export is made of. An auction's lanes and openings are given out only once it has a result.
 */
final class AuditRoutes {
    private static final int REPLY_BYTES = 2 << 20;
    private static final int MOST_BLOCKS = 256;

    private final Backend backend;
    private final AuctionRoutes auctions;

    AuditRoutes(Backend backend, AuctionRoutes auctions) {
        this.backend = backend;
        this.auctions = auctions;
    }

    void end(Request request) {
        Digest auction = request.auction();
        CurrentLedger.read(
                backend,
                request,
                () -> request.reply(backend.ledger()
                        .ended(auctions.find(auction.toString()).id())
                        .orElseThrow(() -> new Problem(Problem.Kind.NOT_FOUND, "the auction has not ended"))));
    }

    void batches(Request request) {
        Digest auction = request.auction();
        LaneId lane = lane(request).orElseThrow(() -> new Problem(Problem.Kind.MALFORMED, "the query names no lane"));
        int number = request.position("number");
        Digest digest = Request.parse(
                "digest", () -> Digest.fromHex(request.text("digest").orElse("")));
        BatchId top = Request.parse("the batch", () -> new BatchId(lane, number, digest));
        LaneStore lanes = new LaneStore(backend.validator().self().store(), auction);
        afterResult(
                request,
                () -> Optional.of(lanes.descend(top, 1, REPLY_BYTES))
                        .filter(batches -> !batches.isEmpty())
                        .map(Replies.Batches::new));
    }

    void opening(Request request) {
        Digest auction = request.auction();
        ChunkId chunk = Request.parse("the chunk", () -> new ChunkId(lane(request), request.position("chunk")));
        afterResult(request, () -> backend.validator().shares().evidence(auction, chunk));
    }

    void successor(Request request) {
        CurrentLedger.read(backend, request, () -> {
            Optional<Digest> successor = backend.ledger().successor();
            long height = backend.ledger().height();
            request.reply(new Replies.Successor(successor, successor.flatMap(_ -> log().checkpoint(height))));
        });
    }

    void handover(Request request) {
        request.checkEdition();
        CurrentLedger.read(backend, request, () -> {
            Optional<HandoverProof> proof = backend.ledger()
                    .successor()
                    .map(_ -> handover(backend, backend.ledger().height()));
            request.reply(new Replies.Handover(proof));
        });
    }

    /** @param height that of the log's last block */
    static HandoverProof handover(Backend backend, long height) {
        return new HandoverProof(
                backend.validator().log().archive().block(height).orElseThrow(AuditRoutes::notHeld));
    }

    void barredKey(Request request) {
        VerifyingKey key = Request.parse("the path", () -> Imports.key(request.path("key")));
        CurrentLedger.read(backend, request, () -> request.reply(Replies.BarredKey.of(backend.ledger(), key)));
    }

    void acceptance(Request request) {
        Digest next = Request.parse("the path", () -> Digest.fromHex(request.path("cluster")));
        backend.slowly(
                request,
                () -> request.reply(
                        new Replies.Acceptance(backend.validator().self().host().acceptsSuccessor(next))));
    }

    void rules(Request request) {
        CurrentLedger.read(
                backend,
                request,
                () -> request.reply(new Replies.Rules(backend.ledger().rules())));
    }

    void inheritance(Request request) {
        CurrentLedger.read(
                backend,
                request,
                () -> request.reply(new Replies.Inheritance(backend.ledger().awaitsInheritance())));
    }

    void inheritedName(Request request) {
        String name = Request.parse("the path", () -> Names.check("auction", request.path("auction")));
        Runnable reply =
                () -> request.reply(new Replies.InheritedName(backend.ledger().mayHaveInheritedName(name)));
        CurrentLedger.orWhileRecovering(backend, request, () -> CurrentLedger.read(backend, request, reply), reply);
    }

    void checkpoint(Request request) {
        int height = request.position("height");
        read(request, () -> log().checkpoint(height));
    }

    void snapshotPage(Request request) {
        int height = request.position("height");
        int page = request.position("page");
        request.checkEdition();
        read(request, () -> log().page(height, page).map(Replies.SnapshotPage::new));
    }

    void blocks(Request request) {
        int from = request.position("from");
        int count = Math.min(MOST_BLOCKS, request.position("to") - from + 1);
        if (from < 1 || count < 1) {
            throw new Problem(Problem.Kind.MALFORMED, "from must be at least 1, and to at least from");
        }
        request.checkEdition();
        read(
                request,
                () -> Optional.of(log().blocks(from, count, REPLY_BYTES))
                        .filter(blocks -> !blocks.isEmpty())
                        .map(Replies.Blocks::new));
    }

    private LogArchive log() {
        return backend.validator().log().archive();
    }

    private void afterResult(Request request, Supplier<Optional<?>> value) {
        Digest auction = request.auction();
        backend.inBulk(
                request,
                auction,
                BIDS,
                () -> reply(
                        request,
                        backend.validator().results().published(auction).flatMap(_ -> value.get())));
    }

    private void read(Request request, Supplier<Optional<?>> value) {
        backend.slowly(request, () -> reply(request, value.get()));
    }

    private static void reply(Request request, Optional<?> value) {
        request.replyHere(value.orElseThrow(AuditRoutes::notHeld));
    }

    /** What one validator lacks another may hold, so that is no fault of the request. */
    private static Problem notHeld() {
        return new Problem(Problem.Kind.NOT_READY, "it does not hold that, or not yet");
    }

    private static Optional<LaneId> lane(Request request) {
        return request.text("lane").map(text -> Request.parse("the lane", () -> LaneId.parse(text)));
    }
}
