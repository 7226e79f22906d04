package gavel.node.api;

import gavel.protocol.api.Replies;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.util.Optional;

/** What tells the exchange where its cancellations, listings and payouts stand. */
final class ExchangeRoutes {
    private static final int CANCELLATION_BYTES = 1024;

    private final Backend backend;
    private final AccountRoutes accounts;
    private final Bodies cancellations = new Bodies(
            CANCELLATION_BYTES,
            "a cancellation has at most " + CANCELLATION_BYTES + " bytes",
            1024 * CANCELLATION_BYTES);

    ExchangeRoutes(Backend backend, AccountRoutes accounts) {
        this.backend = backend;
        this.accounts = accounts;
    }

    /** A process that still recovers takes one too, since it may be the one that brings the quorum back. */
    void cancellation(Request request) {
        cancellations.read(request, body -> {
            Order order = Request.parse("the order", () -> Wire.decode(Order.class, body));
            if (!(order.instruction() instanceof Instruction.Cancel) || !order.verify(backend.cluster())) {
                throw new Problem(Problem.Kind.MALFORMED, "it is not a cancellation signed by this cluster's exchange");
            }
            request.on(
                    backend.core(),
                    () -> backend.validator()
                            .log()
                            .holdCancellation(order, holds -> request.reply(new Replies.Holding(holds))));
        });
    }

    /** Also while it recovers, as it does until there is a quorum. */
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

    void terms(Request request) {
        Digest id = request.auction();
        accounts.asExchange(request, "compare reserves", () -> {
            Instruction.ListAuction terms = backend.ledger()
                    .auction(id)
                    .map(Auction::terms)
                    .orElseThrow(() -> new Problem(Problem.Kind.NOT_FOUND, "no auction " + id + " is unsettled"));
            backend.slowly(request, () -> request.reply(new Replies.Terms(terms.digest())));
        });
    }

    void payouts(Request request) {
        int from = request.position("from");
        Optional<String> reference = request.text("reference");
        accounts.asExchange(
                request,
                "list the payouts",
                () -> request.reply(Replies.Payouts.page(backend.ledger(), from, reference)));
    }
}
