package gavel.node.api;

import gavel.core.host.Self;
import gavel.protocol.Names;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Status;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Ledger;
import gavel.wire.Digest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What is public before the close: this process's status, the auctions and their listings. */
final class AuctionRoutes {
    private final Backend backend;
    private final EncodedReplies listings = new EncodedReplies();

    // The ledger's auctions as of one height, for the core's thread alone.
    private long height = -1;
    private List<AuctionInfo> all = List.of();
    private final Map<String, AuctionInfo> byNameOrId = new HashMap<>();

    AuctionRoutes(Backend backend) {
        this.backend = backend;
    }

    /** Also while the process recovers. */
    void status(Request request) {
        request.on(backend.core(), () -> {
            Self self = backend.validator().self();
            List<Integer> voting = backend.validator().voting();
            request.reply(new Status(
                    self.cluster().id(),
                    self.validator(),
                    self.shard(),
                    self.host().wallNs(),
                    voting.contains(self.validator())
                            && voting.size() >= self.cluster().quorum(),
                    voting,
                    backend.validator().log().leader(),
                    backend.ledger().height()));
        });
    }

    void auctions(Request request) {
        int from = request.position("from");
        request.checkEdition();
        Runnable reply = () -> {
            refresh();
            request.reply(Replies.Auctions.page(all, from));
        };
        CurrentLedger.orWhileRecovering(backend, request, () -> CurrentLedger.read(backend, request, reply), reply);
    }

    void auction(Request request) {
        String auction = Request.parse("the path", () -> Names.check("auction", request.path("auction")));
        int waitMs = request.waitMs();
        request.checkEdition();
        Runnable reply = () -> request.reply(find(auction));
        CurrentLedger.orWhileRecovering(
                backend,
                request,
                () -> CurrentLedger.readWhen(
                        backend, request, () -> find(auction).hasEnded(), waitMs, reply),
                reply);
    }

    void listing(Request request) {
        Digest auction = request.auction();
        backend.quicklyAtAnyTime(request, () -> {
            if (!listings.replyIfKept(request)) {
                backend.loads().run(request, () -> loadListing(request, auction));
            }
        });
    }

    private void loadListing(Request request, Digest auction) {
        if (!listings.reply(request, () -> backend.validator().log().archive().listing(auction))) {
            // Only the ledger knows whether there is none: the store gets old listings long after a snapshot.
            onceListed(request, auction, () -> {
                throw lacksListing();
            });
        }
    }

    static Problem lacksListing() {
        return new Problem(Problem.Kind.NOT_READY, "it does not hold that listing yet");
    }

    /** Runs {@code step} on the core's thread. Only a ledger that is up to date may say that there is no such auction. */
    void onceListed(Request request, Digest auction, Runnable step) {
        backend.onCore(request, () -> {
            refresh();
            if (byNameOrId.containsKey(auction.toString())) {
                step.run();
            } else {
                CurrentLedger.read(backend, request, () -> {
                    find(auction.toString());
                    step.run();
                });
            }
        });
    }

    /** On the core's thread. It throws unless there is such an auction. */
    AuctionInfo find(String nameOrId) {
        refresh();
        AuctionInfo found = byNameOrId.get(nameOrId);
        if (found == null) {
            throw new Problem(Problem.Kind.NOT_FOUND, "no auction " + nameOrId + " is listed");
        }
        return found;
    }

    private void refresh() {
        Ledger ledger = backend.ledger();
        if (height != ledger.height()) {
            height = ledger.height();
            all = Stream.concat(
                            ledger.ended().stream().map(Ended::id),
                            ledger.unsettled().stream().map(Auction::id))
                    .map(id -> AuctionInfo.of(ledger, id))
                    .toList();
            all.forEach(info -> byNameOrId.put(info.name(), info));
            // Ids go in last, so that no name can hide one.
            all.forEach(info -> byNameOrId.put(info.id().toString(), info));
        }
    }
}
