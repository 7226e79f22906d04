package gavel.node.api;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Listing;
import gavel.protocol.Names;
import gavel.protocol.api.Pass;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.ExchangeKeys;
import gavel.protocol.ledger.Refusal;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Decides who may read what. Every request passes {@link #admit} before its route starts. */
final class Access {
    private static final int CATCH_UP_MS = 3_000;

    /** Whom a route is for. */
    enum Audience {
        /** The pass of any of the exchange's keys, as far as this process can tell in an outage. A route that names no audience has this one. */
        EXCHANGE,

        /** The same, and also while the process recovers, for what an urgent order needs. */
        SIGNER,

        /** The exchange's, once a quorum has shown that the key still works, as for the next two. Or that of any validator's identity, which its spare has. */
        FOLLOWER,

        /** The exchange's, or for the final state that of the next cluster's roster, until that cluster has taken over. */
        HEIR,

        /** The exchange's with {@link Pass#EXPORT_LIFE}, but anyone if the path names a public auction. */
        AUDITOR,

        /** The pass of the account that the path names, or of a key of the exchange that sees deposits. */
        ACCOUNT,

        /** The body shows whose entries are meant, so the route reads that and then asks {@link Access#viewer} or {@link KeyObjections}. */
        OWNER,

        /** It tells nothing of any account's bids or money, unless the request shows that its sender knows the entry. */
        ANYONE
    }

    /** What a listing says of access. */
    private record Terms(boolean confidential, long closeNs) {
        Terms(Listing listing) {
            this(listing.isConfidential(), listing.closeNs());
        }
    }

    private final Backend backend;
    private final AuctionRoutes auctions;
    private final LaterBars laterBars;

    /** Only of listed auctions, since a listing is too large to decode for each request. */
    private final Map<Digest, Terms> known = new ConcurrentHashMap<>();

    Access(Backend backend, AuctionRoutes auctions, LaterBars laterBars) {
        this.laterBars = laterBars;
        this.backend = backend;
        this.auctions = auctions;
    }

    /** Runs {@code route} on the request's loop if the reader belongs to the audience, and otherwise fails the request. */
    void admit(Audience audience, Request request, Runnable route) {
        Runnable start = () -> request.onLoop(route);
        switch (audience) {
            case ANYONE, OWNER -> route.run();
            case ACCOUNT -> asAccount(request, start);
            case EXCHANGE -> asExchange(request, start);
            case SIGNER -> asSigner(request, start);
            case FOLLOWER -> asFollower(request, start);
            case HEIR -> asHeir(request, start);
            case AUDITOR -> asAuditor(request, start);
        }
    }

    /** Gives {@code step}, on any thread, the test of whether the reader may see the rows that name an account. */
    void viewer(Request request, Consumer<Predicate<String>> step) {
        unlessPublic(
                request,
                () -> step.accept(_ -> true),
                (pass, _) -> verify(
                        request,
                        pass,
                        Pass.LIFE,
                        () -> ifExchange(
                                request,
                                pass,
                                ExchangeKeys::mayRead,
                                () -> asCurrentExchange(request, pass, () -> step.accept(_ -> true)),
                                () -> {
                                    // A row with no name has no amount either. It may be the reader's, under a key that
                                    // this
                                    // auction does not take.
                                    laterBars.asOwner(
                                            request,
                                            pass.key(),
                                            KeyObjections.objection(backend.ledger(), request.auction(), pass.key()),
                                            own -> step.accept(
                                                    account -> account.equals(own.name()) || account.isEmpty()));
                                })));
    }

    private void asAuditor(Request request, Runnable step) {
        BiConsumer<Pass, Duration> check =
                (pass, life) -> verify(request, pass, life, () -> asCurrentExchange(request, pass, step));
        if (request.namesAuction()) {
            // The longer life is for finishing an export, so it reaches no auction that closed later.
            unlessPublic(
                    request,
                    step,
                    (pass, terms) ->
                            check.accept(pass, terms.closeNs() <= pass.timeNs() ? Pass.EXPORT_LIFE : Pass.LIFE));
        } else {
            check.accept(pass(request, ""), Pass.EXPORT_LIFE);
        }
    }

    private void asAccount(Request request, Runnable step) {
        String name = Request.parse("the path", () -> Names.check("account", request.path("account")));
        Pass pass = pass(request, "");
        verify(
                request,
                pass,
                Pass.LIFE,
                () -> ifExchange(request, pass, ExchangeKeys::seesDeposits, step, () -> {
                    refuse(KeyObjections.objection(backend.ledger(), name, pass.key()));
                    laterBars.asOwner(request, pass.key(), Optional.empty(), _ -> step.run());
                }));
    }

    private void asExchange(Request request, Runnable step) {
        Pass pass = pass(request, "");
        verify(request, pass, Pass.LIFE, () -> ifExchange(request, pass, ExchangeKeys::mayRead, step, Access::forbid));
    }

    private void asSigner(Request request, Runnable step) {
        Pass pass = pass(request, "");
        verify(request, pass, Pass.EXPORT_LIFE, () -> {
            if (backend.ledger().exchangeKeys().mayRead(pass.key())) {
                step.run();
            } else {
                ifExchange(request, pass, ExchangeKeys::mayRead, step, Access::forbid);
            }
        });
    }

    private void asFollower(Request request, Runnable step) {
        Pass pass = pass(request, "");
        if (backend.validator().self().cluster().roster().members().stream()
                .anyMatch(member -> member.identity().equals(pass.key()))) {
            verify(request, pass, Pass.LIFE, step);
        } else {
            verify(request, pass, Pass.LIFE, () -> asCurrentExchange(request, pass, step));
        }
    }

    /** An ended log grants no key, so a handover must not depend on one. */
    private void asHeir(Request request, Runnable step) {
        Pass pass = pass(request, "");
        int height = request.position("height");
        Runnable otherwise = () -> asCurrentExchange(request, pass, step);
        verify(
                request,
                pass,
                Pass.LIFE,
                () -> withLedger(request, () -> {
                    if (backend.ledger().successor().isPresent()
                            && backend.ledger().height() == height) {
                        laterBars.ifHeir(request, pass.key(), step, otherwise);
                    } else {
                        otherwise.run();
                    }
                }));
    }

    /** For the log and for confidential bids. A process that is cut off would show them to a key that was revoked meanwhile. */
    private void asCurrentExchange(Request request, Pass pass, Runnable step) {
        CurrentLedger.readWithQuorum(
                backend,
                request,
                () -> onceApplied(request, () -> judge(request, pass, ExchangeKeys::mayRead, step, Access::forbid)));
    }

    private void ifExchange(
            Request request,
            Pass pass,
            BiPredicate<ExchangeKeys, VerifyingKey> right,
            Runnable step,
            Runnable otherwise) {
        withLedger(request, () -> judge(request, pass, right, step, otherwise));
    }

    /** Runs one of the two on the core's thread. A trader's key costs no question about the exchange's. */
    private void judge(
            Request request,
            Pass pass,
            BiPredicate<ExchangeKeys, VerifyingKey> right,
            Runnable step,
            Runnable otherwise) {
        if (backend.ledger().account(pass.key()).isPresent()
                && !backend.ledger().exchangeKeys().knows(pass.key())) {
            otherwise.run();
        } else {
            laterBars.withExchangeKeys(request, keys -> (right.test(keys, pass.key()) ? step : otherwise).run());
        }
    }

    private static void forbid() {
        throw new Problem(
                Problem.Kind.FORBIDDEN, "only the exchange may read this, with a key that is not revoked or replaced");
    }

    /** For a request that was admitted as the exchange's. */
    boolean seesDeposits(Request request) {
        return backend.ledger().exchangeKeys().seesDeposits(pass(request, "").key());
    }

    /** Runs {@code open} for a public auction. For any other, {@code confidential} gets a pass that it has yet to check. */
    private void unlessPublic(Request request, Runnable open, BiConsumer<Pass, Terms> confidential) {
        withTerms(request, terms -> {
            if (terms.confidential()) {
                confidential.accept(pass(request, "the auction is confidential, and "), terms);
            } else {
                open.run();
            }
        });
    }

    private void withTerms(Request request, Consumer<Terms> step) {
        Digest auction = request.auction();
        Terms remembered = known.get(auction);
        if (remembered != null) {
            step.accept(remembered);
            return;
        }
        Runnable fromLedger = () -> step.accept(backend.ledger()
                .auction(auction)
                .map(Auction::listing)
                .map(Terms::new)
                .orElseThrow(AuctionRoutes::lacksListing));
        backend.loads()
                .run(
                        request,
                        () -> stored(auction)
                                .ifPresentOrElse(step, () -> auctions.onceListed(request, auction, fromLedger)));
    }

    /** A new disk gets an auction's rows long before its listing, and the signed rows have salts only if it is confidential. */
    private Optional<Terms> stored(Digest auction) {
        Optional<Terms> listed = Optional.ofNullable(known.get(auction))
                .or(() -> backend.validator().log().archive().listing(auction).map(Terms::new));
        listed.ifPresent(terms -> known.put(auction, terms));
        return listed.or(() -> backend.validator()
                .results()
                .pages(auction, 0, 0, 0, 1)
                .map(first -> new Terms(first.getFirst().salt().isPresent(), Long.MAX_VALUE)));
    }

    private static Pass pass(Request request, String why) {
        String header = request.incoming()
                .authorization()
                .orElseThrow(() -> new Problem(Problem.Kind.UNAUTHORIZED, why + "there is no Authorization header"));
        return Request.parse("the Authorization header", () -> Pass.parse(header));
    }

    /** Runs {@code step} on another thread, if the pass is signed and in date. */
    private void verify(Request request, Pass pass, Duration life, Runnable step) {
        backend.checkSignature(request, () -> {
            if (!pass.verify(backend.cluster())) {
                throw new Problem(Problem.Kind.UNAUTHORIZED, "the pass is not signed for this cluster");
            }
            if (!pass.isCurrent(backend.validator().self().host().wallNs(), life)) {
                throw new Problem(
                        Problem.Kind.UNAUTHORIZED,
                        "the pass is dated more than " + Pass.LIFE.toMinutes() + " minutes from the validator's time");
            }
            step.run();
        });
    }

    /** Runs {@code step} on the core's thread, once the ledger is as new as the request needs. */
    private void withLedger(Request request, Runnable step) {
        CurrentLedger.read(backend, request, () -> onceApplied(request, step));
    }

    private void onceApplied(Request request, Runnable step) {
        Optional<Digest> after = request.text("after").map(id -> Request.parse("after", () -> Digest.fromHex(id)));
        backend.onCoreWhen(request, () -> hasApplied(after), CATCH_UP_MS, () -> {
            if (backend.ledger().awaitsInheritance()) {
                throw new Problem(Problem.Kind.NOT_FOUND, Refusal.NOT_INHERITED.explanation());
            }
            if (!hasApplied(after)) {
                throw new Problem(Problem.Kind.NOT_READY, "that auction has not ended here");
            }
            step.run();
        });
    }

    private boolean hasApplied(Optional<Digest> endOf) {
        return endOf.map(auction -> backend.ledger().ended(auction).isPresent()).orElse(true);
    }

    private static void refuse(Optional<Problem> objection) {
        if (objection.isPresent()) {
            throw objection.get();
        }
    }
}
