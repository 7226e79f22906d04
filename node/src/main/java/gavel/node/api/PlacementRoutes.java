package gavel.node.api;

import gavel.core.host.Archived;
import gavel.protocol.api.Replies;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Ended;
import gavel.wire.Digest;
import java.util.List;
import java.util.stream.Stream;

/** Tells clients where accounts live, and administrators what a shard would take with it. */
record PlacementRoutes(Backend backend) {
    private static final int NAMES = 5;

    void present(Request request) {
        CurrentLedger.read(
                backend,
                request,
                () -> request.reply(
                        new Replies.Placed(backend.placements().present().placementId())));
    }

    /** The id proves the answer, so only a refusal needs a quorum. */
    void byId(Request request) {
        Digest id = Request.parse("the path", () -> Digest.fromHex(request.path("placement")));
        backend.quicklyAtAnyTime(
                request,
                () -> backend.placements()
                        .find(id)
                        .ifPresentOrElse(
                                found -> request.replyHere(found),
                                () -> CurrentLedger.read(
                                        backend,
                                        request,
                                        () -> request.reply(backend.placements()
                                                .find(id)
                                                .orElseThrow(() -> new Problem(
                                                        Problem.Kind.NOT_FOUND, "the log has no such placement"))))));
    }

    void unarchived(Request request) {
        CurrentLedger.read(backend, request, () -> {
            List<Auction> unsettled = List.copyOf(backend.ledger().unsettled());
            List<Ended> ended = backend.ledger().ended();
            backend.slowly(request, () -> {
                List<String> names = Stream.concat(
                                ended.stream().filter(it -> isKept(it.id())).map(Ended::name),
                                unsettled.stream()
                                        .filter(it -> isKept(it.id()))
                                        .map(it -> it.listing().name()))
                        .toList();
                request.reply(new Replies.Unarchived(
                        names.size(), names.stream().limit(NAMES).toList()));
            });
        });
    }

    private boolean isKept(Digest auction) {
        return backend.validator().log().involves(auction)
                && !Archived.has(backend.validator().self().store(), auction);
    }
}
