package gavel.node.api;

import static gavel.core.host.Archived.Part.BIDS;
import static gavel.core.host.Archived.Part.ROWS;

import gavel.core.tally.Awards;
import gavel.core.tally.Published;
import gavel.core.tally.Results;
import gavel.node.watch.Overload;
import gavel.protocol.Names;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Replies;
import gavel.protocol.ledger.Stage;
import gavel.protocol.tally.Bulletin;
import gavel.protocol.tally.ProvedPage;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Results and revealed rows. A reader may wait here for a result, which costs nothing until there is one. */
final class ResultRoutes {
    private static final int MOST_WAITING = 40_000;

    /** A cancellation is no news here, so those who come so soon after a look hear of it at their next poll. */
    private static final Duration LOOK_SERVES = Duration.ofMillis(250);

    private final Backend backend;
    private final AuctionRoutes auctions;
    private final Results results;
    private final EncodedReplies whole = new EncodedReplies();
    private final Map<Request, Waiter> waiting = new ConcurrentHashMap<>();

    private final Places places = new Places(MOST_WAITING);
    private final Delays delays;

    /** How often any auction's result, rows or awards have become readable. */
    private final AtomicLong news = new AtomicLong();

    private volatile Optional<Unopened> unopened = Optional.empty();

    /** An auction that had no result after so much news. Until a moment later, the crowd at its close waits without a look. */
    private record Unopened(AuctionInfo auction, long news, long atNs) {}

    /** @param isEarly whether it needs more than the result, and that is on its way */
    private record Waiter(Digest auction, BooleanSupplier isEarly, Consumer<Published> answer) {}

    ResultRoutes(Backend backend, AuctionRoutes auctions) {
        this.backend = backend;
        this.auctions = auctions;
        this.results = backend.validator().results();
        this.delays = new Delays(backend);
        results.subscribe(auction -> {
            news.incrementAndGet();
            // Not the common pool, whose threads may have been made by the warm-up, and have its low priority.
            Thread.ofPlatform().name("api-wake").daemon().start(() -> wake(auction));
        });
    }

    void result(Request request) {
        showLife(request);
        await(
                request,
                () -> whole.replyIfKept(request),
                () -> false,
                published -> whole.reply(request, () -> Optional.of(published.result())));
    }

    void lot(Request request) {
        int lot = request.position("lot");
        showLife(request);
        await(request, published -> request.reply(published.lot(checked(lot, published))));
    }

    void lots(Request request) {
        List<Integer> lots = request.positions("lots", Limits.LOTS);
        showLife(request);
        await(request, published -> {
            checked(Collections.max(lots), published);
            request.replyHere(published.lots(lots));
        });
    }

    void rows(Request request) {
        int lot = request.position("lot");
        int page = request.position("page");
        var lastLot = request.number("lastLot", Integer.MAX_VALUE);
        await(
                request,
                published -> backend.inBulk(request, published.result().auction(), ROWS, () -> {
                    int last = lastLot.orElse(published.lots() - 1);
                    int highest = Math.max(lot, last);
                    // An export reads on into the bulletins.
                    if (highest >= published.lots() && hasNoPage(published, highest, 0)) {
                        throw noSuchLot(published);
                    }
                    replyWithPages(request, lot, page, last);
                }));
    }

    void wins(Request request, Access access) {
        String account = Request.parse("the path", () -> Names.check("account", request.path("account")));
        backend.requireHere(account, request.auction());
        Digest auction = request.auction();
        if (results.awards().of(auction).isEmpty()) {
            showLife(request);
        }
        BooleanSupplier fromMemory = () -> {
            Optional<Awards.Signed> signed = results.awards().of(auction);
            signed.ifPresent(awards -> replyWithWins(request, access, account, awards));
            return signed.isPresent();
        };
        await(request, fromMemory, () -> results.awards().areComing(auction), _ -> {
            if (!fromMemory.getAsBoolean()) {
                request.reply(new Replies.Wins(Optional.empty()));
            }
        });
    }

    /** A reader cannot otherwise tell a long poll from a silent validator. */
    private static void showLife(Request request) {
        if (request.waitMs() > 0) {
            request.incoming().notice(new byte[0]);
        }
    }

    private static void replyWithWins(Request request, Access access, String account, Awards.Signed awards) {
        Consumer<Predicate<String>> reply = maySee -> {
            if (!maySee.test(account)) {
                throw new Problem(Problem.Kind.FORBIDDEN, "those are another account's wins");
            }
            request.replyHere(new Replies.Wins(Optional.of(awards.of(account))));
        };
        if (awards.isPrivate()) {
            access.viewer(request, reply);
        } else {
            reply.accept(_ -> true);
        }
    }

    /** It reads every account's rows for this, so it is for an auction whose entries are archived. */
    void accountRows(Request request, Predicate<String> maySee) {
        String account = Request.parse("the path", () -> Names.check("account", request.path("account")));
        backend.requireHere(account, request.auction());
        if (!maySee.test(account)) {
            throw new Problem(Problem.Kind.FORBIDDEN, "those are another account's rows");
        }
        int lot = request.position("lot");
        int page = request.position("page");
        await(
                request,
                published -> backend.inBulk(request, request.auction(), ROWS, () -> {
                    int lastLot = published.lots() - 1;
                    results.pages(request.auction(), lot, page, lastLot, Limits.PAGES)
                            .map(pages -> Replies.AccountRows.among(
                                    run(pages, lastLot), published.result().result(), account))
                            .ifPresentOrElse(request::replyHere, request::replyNotYet);
                }));
    }

    void bulletin(Request request) {
        int lot = request.position("lot");
        int page = request.position("page");
        if (backend.validator().self().shard() != 0) {
            throw new Problem(Problem.Kind.WRONG_SHARD, "bulletins are in shard 0");
        }
        await(
                request,
                published -> backend.inBulk(request, published.result().auction(), ROWS, () -> {
                    int pagesLot = Bulletin.pagesLot(published.lot(checked(lot, published)));
                    replyWithPages(request, pagesLot, page, pagesLot);
                }));
    }

    void shares(Request request) {
        int lot = request.position("lot");
        int page = request.position("page");
        await(
                request,
                published -> backend.inBulk(
                        request,
                        published.result().auction(),
                        BIDS,
                        () -> backend.validator()
                                .shares()
                                .lot(published.result().auction(), checked(lot, published), page)
                                .ifPresentOrElse(
                                        request::replyHere, () -> withoutShares(request, lot, page, published))));
    }

    private void replyWithPages(Request request, int lot, int page, int lastLot) {
        results.pages(request.auction(), lot, page, lastLot, Limits.PAGES)
                .ifPresentOrElse(pages -> request.replyHere(run(pages, lastLot)), request::replyNotYet);
    }

    /** Only the signed rows can show that there is no such page. Anything else this process may still be fetching. */
    private boolean hasNoPage(Published published, int lot, int page) {
        return results.pages(published.result().auction(), lot, page, lot, 1)
                .filter(List::isEmpty)
                .isPresent();
    }

    private void withoutShares(Request request, int lot, int page, Published published) {
        if (hasNoPage(published, lot, page)) {
            throw new Problem(Problem.Kind.NOT_FOUND, "lot " + lot + " has no page " + page + " in this shard");
        }
        request.replyNotYet();
    }

    private static Replies.Pages run(List<ProvedPage> pages, int lastLot) {
        if (pages.isEmpty()) {
            throw new Problem(Problem.Kind.NOT_FOUND, "these lots have no such page");
        }
        return new Replies.Pages(pages, Replies.Place.after(pages.getLast().page(), lastLot));
    }

    private static int checked(int lot, Published published) {
        if (lot >= published.lots()) {
            throw noSuchLot(published);
        }
        return lot;
    }

    private static Problem noSuchLot(Published published) {
        return new Problem(Problem.Kind.NOT_FOUND, "the auction's lots are numbered 0 to " + (published.lots() - 1));
    }

    /** Answers on a reader's thread once there is a result, or says "not yet" when the request's wait is over. */
    private void await(Request request, Consumer<Published> answer) {
        BooleanSupplier fromMemory = () -> {
            Optional<Published> published = results.atHand(request.auction());
            published.ifPresent(answer);
            return published.isPresent();
        };
        await(request, fromMemory, () -> false, answer);
    }

    /** @param fromMemory answers if that takes no load, and says whether it has */
    private void await(
            Request request, BooleanSupplier fromMemory, BooleanSupplier isEarly, Consumer<Published> answer) {
        Waiter waiter = new Waiter(request.auction(), isEarly, answer);
        int waitMs = request.waitMs();
        Optional<Unopened> known = unopened.filter(it -> it.auction().id().equals(waiter.auction())
                && it.news() == news.get()
                && System.nanoTime() - it.atNs() < LOOK_SERVES.toNanos());
        if (known.isPresent()) {
            park(request, waiter, waitMs, known.get());
            return;
        }
        backend.quickly(request, () -> {
            if (!fromMemory.getAsBoolean()) {
                auctions.onceListed(request, waiter.auction(), () -> load(request, waiter, waitMs));
            }
        });
    }

    /** On the core's thread. */
    private void load(Request request, Waiter waiter, int waitMs) {
        AuctionInfo info = auctions.find(waiter.auction().toString());
        if (info.stage() == Stage.CANCELLED) {
            throw new Problem(
                    Problem.Kind.CANCELLED,
                    "the auction was cancelled: " + info.reason().orElseThrow());
        }
        Unopened seen = new Unopened(info, news.get(), System.nanoTime());
        backend.loads().runFromCore(request, () -> {
            Optional<Published> published = results.load(waiter.auction());
            if (published.isEmpty()) {
                unopened = Optional.of(seen);
            }
            published
                    .filter(_ -> !waiter.isEarly().getAsBoolean())
                    .ifPresentOrElse(waiter.answer(), () -> park(request, waiter, waitMs, seen));
        });
    }

    private void park(Request request, Waiter waiter, int waitMs, Unopened seen) {
        Runnable leave = places.take(request.caller())
                .orElseThrow(() -> Problem.busy(Overload.RESULT_READERS, "too many readers are waiting"));
        waiting.put(request, waiter);
        request.incoming().charge().whenOver(() -> {
            waiting.remove(request);
            leave.run();
        });
        if (seen.news() != news.get()) {
            backend.quickly(request, () -> look(request, waiter));
        }

        long leadMs = Math.min(waitMs, Delays.LEAD.toMillis());
        request.onLoop(() -> request.after(waitMs - leadMs, () -> {
            boolean isLate = leadMs > 0
                    && request.wantsWire()
                    && backend.validator().self().host().wallNs()
                            > seen.auction().closeNs() + Delays.LEAD.toNanos();
            if (isLate) {
                delays.order();
            }
            var _ = request.after(leadMs, () -> {
                if (waiting.remove(request) != null) {
                    delays.proof().filter(_ -> isLate).ifPresent(request.incoming()::notice);
                    request.incoming().reply(new byte[0]);
                }
            });
        }));
    }

    private void wake(Digest auction) {
        waiting.forEach((request, waiter) -> {
            if (waiter.auction().equals(auction) && !waiter.isEarly().getAsBoolean()) {
                backend.quickly(request, () -> look(request, waiter));
            }
        });
    }

    private void look(Request request, Waiter waiter) {
        results.published(waiter.auction())
                .filter(_ -> !waiter.isEarly().getAsBoolean() && waiting.remove(request) != null)
                .ifPresent(waiter.answer());
    }
}
