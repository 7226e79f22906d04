package gavel.node.api;

import gavel.core.host.Self;
import gavel.core.log.Verified;
import gavel.node.host.Niceness;
import gavel.node.port.FairQueue;
import gavel.protocol.Listing;
import gavel.protocol.Names;
import gavel.protocol.api.Replies;
import gavel.protocol.ledger.Account;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.SignedHeight;
import gavel.wire.Digest;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What tells the exchange where its urgent orders, listings and payouts stand. */
final class ExchangeRoutes {
    /** The largest amends every lot of an auction. */
    private static final int URGENT_BYTES = 4096 + 2 * Integer.BYTES * Listing.MAX_LOTS_WITH_PRODUCTS;

    private final Backend backend;
    private final AuctionRoutes auctions;
    private final FairQueue checking;
    private final Bodies urgent =
            new Bodies(URGENT_BYTES, "an urgent order has at most " + URGENT_BYTES + " bytes", 16 * URGENT_BYTES);

    /** The core's thread signs each height once, since anyone may ask. */
    private @Nullable SignedHeight signed;

    ExchangeRoutes(Backend backend, AuctionRoutes auctions) {
        this.auctions = auctions;
        this.backend = backend;
        this.checking = backend.beforeBids("api-urgent-", Niceness.BIDS);
    }

    /** A process that still recovers takes one too, since it may be the one that brings the quorum back. */
    void hold(Request request) {
        urgent.read(
                request,
                body -> request.on(checking, () -> {
                    Verified<Order> order = OrderRoute.verify(
                                    backend, request, backend.ledger().exchangeKeys(), body)
                            .filter(signed -> signed.command().instruction().isUrgent())
                            .orElseThrow(() -> new Problem(
                                    Problem.Kind.MALFORMED,
                                    "it is not an urgent order signed by this cluster's exchange"));
                    request.on(
                            backend.orders(),
                            () -> Backend.change(() -> backend.validator()
                                    .hold(order, holds -> request.reply(new Replies.Holding(holds)))));
                }));
    }

    /** Also while it recovers, as it does until there is a quorum. It needs a pass, since an outcome can name an account. */
    void latestCommit(Request request) {
        request.on(
                backend.core(),
                () -> request.reply(new Replies.LatestCommit(
                        backend.validator().log().state().commit())));
    }

    void height(Request request) {
        CurrentLedger.read(
                backend,
                request,
                () -> request.reply(new Replies.Height(backend.ledger().height())));
    }

    void signedHeight(Request request) {
        CurrentLedger.read(backend, request, () -> {
            long height = backend.ledger().height();
            if (signed == null || signed.height() != height) {
                Self self = backend.validator().self();
                signed = SignedHeight.sign(backend.cluster(), self.validator(), self.identity(), height);
            }
            request.reply(signed);
        });
    }

    /** Only those who have the order, or may read the log, know its subject. */
    void standing(Request request) {
        Digest order = Request.parse("the path", () -> Digest.fromHex(request.path("order")));
        CurrentLedger.read(backend, request, () -> {
            Optional<Boolean> superseded = backend.ledger().isSuperseded(order);
            request.reply(new Replies.Standing(superseded.isPresent(), superseded.orElse(false)));
        });
    }

    void exchangeKeys(Request request) {
        CurrentLedger.read(
                backend, request, () -> request.reply(backend.ledger().exchangeKeys()));
    }

    void terms(Request request) {
        Digest id = request.auction();
        backend.onCore(request, () -> {
            Instruction.ListAuction terms = backend.ledger()
                    .auction(id)
                    .map(Auction::terms)
                    .orElseThrow(() -> new Problem(Problem.Kind.NOT_FOUND, "no auction " + id + " is unsettled"));
            backend.slowly(request, () -> request.reply(new Replies.Terms(terms.digest())));
        });
    }

    void keys(Request request) {
        Digest id = request.auction();
        String name = Request.parse("the path", () -> Names.check("account", request.path("account")));
        backend.onCore(request, () -> {
            Account account = backend.ledger()
                    .account(name)
                    .orElseThrow(() -> new Problem(Problem.Kind.NOT_FOUND, "no account " + name + " is enrolled"));
            request.reply(
                    backend.ledger().keys(account, auctions.find(id.toString()).id()));
        });
    }

    void barDates(Request request) {
        String name = Request.parse("the path", () -> Names.check("account", request.path("account")));
        backend.onCore(
                request,
                () -> request.reply(new Replies.BarDates(
                        backend.ledger().readmittedNs(name),
                        backend.ledger().barredNs(new Instruction.Suspend(name, true).topic()),
                        backend.ledger().barredNs(Instruction.Drop.keys(name).topic()))));
    }

    void payouts(Request request) {
        int from = request.position("from");
        Optional<String> reference = request.text("reference");
        backend.onCore(request, () -> request.reply(Replies.Payouts.page(backend.ledger(), from, reference)));
    }
}
