package gavel.node.api;

import static gavel.node.api.Access.Audience.ACCOUNT;
import static gavel.node.api.Access.Audience.ANYONE;
import static gavel.node.api.Access.Audience.AUDITOR;
import static gavel.node.api.Access.Audience.OWNER;

import gavel.core.Validator;
import gavel.node.host.Niceness;
import gavel.node.port.FairQueue;
import gavel.node.port.HttpIncoming;
import gavel.node.port.Incoming;
import gavel.node.port.ReadBudget;
import gavel.node.port.SharedBody;
import gavel.node.watch.BidMetrics;
import gavel.node.watch.Overload;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Urls;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Version 1 of the API for one process. Make it before the validator starts, and mount it on each event loop. */
public final class Api implements AutoCloseable {
    private static final String AUCTION = Urls.auction(":auction");

    private static final SharedBody DESCRIPTION = new SharedBody(description());

    private final Backend backend;
    private final Access access;
    private final LaterBars laterBars;
    private final List<Route> routes;
    private final Predicate<Incoming> filter;
    private final Consumer<Overload> onBusy;
    private final FairQueue encoders;

    /**
     * Makes the routes.
     *
     * @param core the validator's thread
     * @param filter says whether a route is to see a request. Rehearsals put their faults there
     */
    public Api(Validator validator, Executor core, ReadBudget budget, BidMetrics metrics, Predicate<Incoming> filter) {
        this.onBusy = metrics::overloaded;
        this.filter = filter;
        this.backend = new Backend(validator, core, budget);
        this.encoders = backend.readers("api-replies-", 1, Niceness.READS);
        this.laterBars = new LaterBars(backend);
        OwnEntryRoute ownEntries = new OwnEntryRoute(backend, laterBars);
        AuctionRoutes auctions = new AuctionRoutes(backend);
        this.access = new Access(backend, auctions, laterBars);
        BidRoutes bids = new BidRoutes(backend, access, metrics);
        RollRoutes rolls = new RollRoutes(backend);
        ResultRoutes results = new ResultRoutes(backend, auctions);
        ConnectionRoutes connection = new ConnectionRoutes(backend);
        AccountRoutes accounts = new AccountRoutes(backend, access);
        AuditRoutes audit = new AuditRoutes(backend, auctions);
        PlacementRoutes placements = new PlacementRoutes(backend);
        ExchangeRoutes exchange = new ExchangeRoutes(backend, auctions);
        // A router tries routes in order, so the hot one is first.
        this.routes = List.of(
                post(AUCTION + "/entries", bids::submit).openTo(ANYONE),
                post(AUCTION + "/receipts", bids::receipts).openTo(ANYONE),
                post(Urls.ROLL, ofTheCrowd(rolls::ask)).openTo(ANYONE),
                post(Urls.WATCH, rolls::watch).openTo(ANYONE),
                post(Urls.UNWATCH, rolls::unwatch).openTo(ANYONE),
                post(AUCTION + "/account-entries", ownEntries::ask).openTo(OWNER),
                post(AUCTION + "/fates", bids::fates).openTo(OWNER),
                get(AUCTION + "/accounts/:account/wins", request -> results.wins(request, access))
                        .openTo(OWNER),
                get(AUCTION + "/lots", ofTheCrowd(results::lots)).openTo(ANYONE),
                get(AUCTION + "/lots/:lot", ofTheCrowd(results::lot)).openTo(ANYONE),
                get(AUCTION + "/lots/:lot/shares", results::shares).openTo(AUDITOR),
                get(AUCTION + "/lots/:lot/bulletin", results::bulletin).openTo(ANYONE),
                get(AUCTION + "/result", ofTheCrowd(results::result)).openTo(ANYONE),
                get(AUCTION + "/rows", results::rows).openTo(AUDITOR),
                get(
                                AUCTION + "/accounts/:account/rows",
                                request -> access.viewer(request, maySee -> results.accountRows(request, maySee)))
                        .openTo(OWNER),
                get(AUCTION + "/end", audit::end).openTo(ANYONE),
                get(AUCTION + "/batches", audit::batches).openTo(AUDITOR),
                get(AUCTION + "/chunks/:chunk", audit::opening).openTo(AUDITOR),
                get(Urls.BLOCKS, audit::blocks).openTo(Access.Audience.FOLLOWER),
                get(Urls.SUCCESSOR, audit::successor).openTo(ANYONE),
                get(Urls.HANDOVER, audit::handover).openTo(ANYONE),
                get(Urls.acceptance(":cluster"), audit::acceptance).openTo(ANYONE),
                get(Urls.PLACEMENTS, placements::present).openTo(ANYONE),
                get(Urls.placement(":placement"), placements::byId).openTo(ANYONE),
                get(Urls.UNARCHIVED, placements::unarchived).openTo(ANYONE),
                get(Urls.RULES, audit::rules).openTo(ANYONE),
                get(Urls.INHERITANCE, audit::inheritance).openTo(ANYONE),
                get(Urls.inheritedName(":auction"), audit::inheritedName).openTo(ANYONE),
                get(Urls.barredKey(":key"), audit::barredKey).openTo(ANYONE),
                get(Urls.checkpoint(":height"), audit::checkpoint).openTo(AUDITOR),
                get(Urls.snapshotPage(":height", ":page"), audit::snapshotPage).openTo(Access.Audience.HEIR),
                get(AUCTION + "/listing", ofTheCrowd(auctions::listing)).openTo(ANYONE),
                get(AUCTION, auctions::auction).openTo(ANYONE),
                get(Urls.AUCTIONS, auctions::auctions).openTo(ANYONE),
                get(Urls.CONNECTION, connection::challenge).openTo(ANYONE),
                post(Urls.CONNECTION, connection::prove).openTo(ANYONE),
                get(Urls.STATUS, auctions::status).openTo(ANYONE),
                get(
                                Urls.MOVES,
                                request -> request.reply(
                                        new Replies.Moves(validator.moves().all())))
                        .openTo(ANYONE),
                get(Urls.account(":account"), accounts::account).openTo(ACCOUNT),
                get(Urls.ACCOUNTS, accounts::accounts),
                post(Urls.ORDERS, new OrderRoute(backend, metrics)::order).openTo(ANYONE),
                get(Urls.order(":order"), exchange::standing).openTo(ANYONE),
                get(Urls.HEIGHT, exchange::height).openTo(ANYONE),
                get(Urls.SIGNED_HEIGHT, exchange::signedHeight).openTo(ANYONE),
                get(Urls.CANCELLATIONS, exchange::latestCommit).openTo(Access.Audience.SIGNER),
                post(Urls.CANCELLATIONS, exchange::hold).openTo(ANYONE),
                get(Urls.EXCHANGE_KEYS, exchange::exchangeKeys).openTo(ANYONE),
                get(Urls.PAYOUTS, exchange::payouts),
                get(Urls.terms(":auction"), exchange::terms),
                get(Urls.keys(":auction", ":account"), exchange::keys),
                get(Urls.barDates(":account"), exchange::barDates),
                get(Urls.OPENAPI, request -> request.replyFile("application/yaml", DESCRIPTION))
                        .openTo(ANYONE));
    }

    public void mount(Router router) {
        for (Route route : routes) {
            router.route(route.method(), route.path())
                    .handler(http ->
                            start(route, new Request(new HttpIncoming(http), http.pathParams(), onBusy, encoders)));
        }
        router.errorHandler(400, http -> fail(http, new Problem(Problem.Kind.MALFORMED, "the address is malformed")));
        router.errorHandler(404, http -> fail(http, unknownAddress()));
        router.errorHandler(
                405,
                http -> fail(http, new Problem(Problem.Kind.WRONG_METHOD, "see /v1/openapi.yaml for the methods")));
        router.errorHandler(500, http -> fail(http, Request.logged(http.failure())));
    }

    /** Routes a request that has come in a frame. */
    public void handle(Incoming incoming) {
        HttpMethod method = incoming.isPost() ? HttpMethod.POST : HttpMethod.GET;
        for (Route route : routes) {
            Optional<Map<String, String>> parameters = route.match(method, incoming.address());
            if (parameters.isPresent()) {
                start(route, new Request(incoming, parameters.get(), onBusy, encoders));
                return;
            }
        }
        new Request(incoming, Map.of()).failNow(unknownAddress());
    }

    List<Route> routes() {
        return routes;
    }

    @Override
    public void close() {
        backend.close();
        laterBars.close();
    }

    private void start(Route route, Request request) {
        if (filter.test(request.incoming())) {
            request.guard(() -> {
                request.begin();
                access.admit(route.audience(), request, () -> route.handler().accept(request));
            });
        }
    }

    /** For a read that many traders make, and for which any one validator will do. None that may need a quorum's answers is such. */
    private Consumer<Request> ofTheCrowd(Consumer<Request> handler) {
        return request -> {
            if (backend.validator().self().strain().holdsUpOthers()) {
                throw Problem.busy(Overload.HOLDS_UP_PEERS, "its peers are waiting for its votes");
            }
            handler.accept(request);
        };
    }

    private static byte[] description() {
        try (InputStream in = Objects.requireNonNull(Api.class.getResourceAsStream("openapi.yaml"))) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The router sends its own plain text if an error handler returns without having replied. */
    private static void fail(RoutingContext http, Problem problem) {
        new Request(new HttpIncoming(http), Map.of()).failNow(problem);
    }

    private static Problem unknownAddress() {
        return new Problem(Problem.Kind.NOT_FOUND, "see /v1/openapi.yaml for the addresses");
    }

    private static Route get(String path, Consumer<Request> handler) {
        return new Route(HttpMethod.GET, path, handler);
    }

    private static Route post(String path, Consumer<Request> handler) {
        return new Route(HttpMethod.POST, path, handler);
    }
}
