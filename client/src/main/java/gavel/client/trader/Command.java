package gavel.client.trader;

import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.clock.CarriedTime;
import gavel.client.clock.Moment;
import gavel.client.clock.TimeBounds;
import gavel.client.trader.Survey.Depth;
import gavel.client.trader.Survey.Reading;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One request on its way. It reads, plans, seals and stores, sends, and reads again, each once and in one listing.
 *
 * <p>A {@link Planner#isDirect direct} request seals the same entries whatever a read shows. So if that read is slow, it goes with
 * only the validators' time.
 */
final class Command {

    /** A read gives the time too, so a direct request asks for the time alone only after this. */
    private static final Duration HEAD_START = Duration.ofMillis(250);

    /** How long it then still waits for the read, which lets it check more. Near the close it cannot spare that. */
    private static final Duration GRACE = Duration.ofSeconds(1);

    private static final Duration NEAR_CLOSE = Duration.ofSeconds(10);

    /** The date of an older request may be over half a second late, so it needs a read to see what it would override. */
    private static final Duration PROMPT = Duration.ofSeconds(5);

    /** How long it waits for its folder's earlier instructions, or a tenth of the time to the close if that is less. */
    private static final Duration TURN = Duration.ofSeconds(5);

    /** A date that may be later than the start by more is worth a second reading, as after an outage. */
    private static final Duration BLUR = Duration.ofMillis(500);

    /** How long a preview waits for a read before it goes by the folder. */
    private static final Duration PREVIEW = Duration.ofSeconds(2);

    /**
     * A plan whose entries are on disk, unless it had mistakes.
     *
     * @param sealed those that it made
     * @param commit present if they are a set
     */
    record Stored(Planner.Planned planned, Timing timing, List<Word> sealed, Optional<Entries> commit) {
        List<Digest> slots(OwnAuction auction) {
            return Stream.concat(
                            sealed.stream().map(word -> word.slot),
                            commit.map(it -> it.slot(auction.id, auction.shard(), 0)).stream())
                    .toList();
        }
    }

    private final OwnAuction auction;
    private final Request request;
    private final Consent consent;

    Command(OwnAuction auction, Request request, Consent consent) {
        this.auction = auction;
        this.request = request;
        this.consent = consent;
    }

    Plan plan() {
        Reading reading = prepared(() -> {
            CompletableFuture<Reading> read = auction.survey.start(Depth.WHOLE);
            return auction.canPlanByTheFolder() ? Survey.await(read, PREVIEW) : Survey.await(read);
        });
        requireOpen(auction.info());
        if (reading.refusal().isPresent() || !auction.canPlanByTheFolder()) {
            require(auction, reading);
        }
        Planner.Planned planned = auction.trader.stores.look(() -> plan(reading, Timing.ofPreview(), BigInteger.ZERO));
        var _ = auction.trader.stores.flush();
        return new Plan(planned.steps(), planned.mistakes(), reading.doubt(), planned.exposure());
    }

    Outcome send(Caller caller, Progress progress, Duration patience) {
        Arrival arrival = caller.arrival();
        arrival.isFor(auction.id);
        Reading reading = prepared(() ->
                auction.survey.since(arrival.given()).orElseGet(() -> isDirect() ? readIfQuick(arrival) : readWhole()));
        require(auction, reading);
        if (request instanceof Request.Again) {
            requireCancellations();
        }
        List<TimeBounds> times = times();
        if (times.stream().noneMatch(it -> it.isSince(arrival.given()))) {
            // The client keeps only a few, and those of slower reads may have come last.
            throw new NotSent(new ClusterException(false, "the validators' time is not known"));
        } else if (!isNearTheClose() && isBlurred(arrival, reading, times)) {
            times = withAQuickerOne(times);
        }
        boolean isDirect = isDirect();
        arrival.awaitTurn(isDirect, turn(), () -> isDirect && onlyClears());
        if (!caller.goesAhead()) {
            throw refusal("its caller no longer waited for it");
        }
        consent.document()
                .flatMap(it -> auction.look(view -> it.outdated(view, auction.trader::sealing)))
                .ifPresent(why -> {
                    throw new NothingSent(List.of(why), List.of());
                });
        Stored stored = store(arrival, reading, times);
        if (!stored.planned().isClean() && stored.timing().wasUnsure()) {
            stored = store(arrival, reading, withAQuickerOne(times));
        }
        if (!stored.planned().isClean()) {
            throw stopped(stored);
        }
        try {
            announce(caller, stored);
            Outcome outcome = new Delivery(auction, request, stored, progress, patience).deliver(caller);
            outlast(stored);
            return outcome;
        } catch (BookNotSet e) {
            throw e;
        } catch (RuntimeException e) {
            return brokenOff(stored, e);
        }
    }

    /** Whether a {@link Planner#isDirect direct} request only ends bids. It then waits for no other. */
    boolean onlyClears() {
        return switch (request) {
            case Request.Book(List<Wish> wishes) -> wishes.isEmpty();
            case Request.Puts(List<Put> rows) -> rows.stream().allMatch(Put.Withdrawal.class::isInstance);
            default -> request instanceof Request.Withdraw;
        };
    }

    Duration turn() {
        return Duration.ofNanos(Math.min(TURN.toNanos(), (auction.info().closeNs() - passedNs()) / 10));
    }

    void announce(Caller caller, Stored stored) {
        caller.stored(stored.slots(auction));
        caller.arrival().queued(stored.commit().isPresent());
        if (stored.commit().isEmpty()) {
            caller.arrival().close();
        }
    }

    /**
     * No instruction ends before its date, or a later one from another machine could lose to it. A date is ahead if the stopwatch
     * has gained, or if a line has had more than one word for each millisecond.
     */
    void outlast(Stored stored) {
        CarriedTime time = auction.trader.client.clock().carried();
        Timing timing = stored.timing();
        if (time.untilNear(timing.dateNs()).isPositive()) {
            askTheTime();
        }
        long raisedMs = stored.sealed().stream()
                .mapToLong(
                        word -> word.precedence.revision() - timing.revision().value())
                .reduce(0, Math::max);
        long dateNs = timing.dateNs() + TimeUnit.MILLISECONDS.toNanos(raisedMs);
        try {
            for (Duration left = time.untilNear(dateNs);
                    left.isPositive() && left.compareTo(Timing.MOST_AHEAD) < 0;
                    left = time.untilNear(dateNs)) {
                Thread.sleep(left.plus(Timing.LEEWAY));
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** New bids are compared with the past of cancelled listings too, and only the read may tell that there are any. */
    private Reading prepared(Supplier<Reading> read) {
        requireOpen(auction.info());
        if (!(request instanceof Request.Place(List<Wish> wishes))) {
            return read.get();
        }
        int listings = auction.trader.catalogue.lineage(auction.id).size();
        auction.expect(wishes);
        Reading reading = read.get();
        return auction.trader.catalogue.lineage(auction.id).size() > listings ? prepared(read) : reading;
    }

    private boolean isDirect() {
        return !(request instanceof Request.Place
                        || request instanceof Request.Replace
                        || request instanceof Request.Again)
                && Planner.isDirect(request, orNotSent(auction::terms), consent);
    }

    private Reading readWhole() {
        return Survey.await(auction.survey.start(Depth.WHOLE));
    }

    private Reading readIfQuick(Arrival arrival) {
        CompletableFuture<Reading> page = auction.survey.start(Depth.PAGE);
        Reading reading = Survey.await(page, HEAD_START);
        if (reading.isFinal()) {
            return reading;
        }
        CompletableFuture<Reading> time = auction.survey.start(Depth.TIME);
        CompletableFuture<Reading> first = page.thenCompose(it -> it.isFinal() ? page : time);
        reading = Survey.await(first.applyToEither(time, it -> it));
        if (!reading.isPartial()) {
            return reading.isFinal()
                    ? reading
                    : Optional.of(Survey.await(page)).filter(Reading::isFinal).orElse(reading);
        }
        Reading late = Survey.await(page, isNearTheClose() ? Duration.ZERO : GRACE);
        return late.isFinal() ? late : isPrompt(arrival) ? reading : readWhole();
    }

    private static boolean isPrompt(Arrival arrival) {
        Moment now = Moment.now();
        return arrival.given().until(now).compareTo(PROMPT) < 0
                && arrival.heldUp().plus(arrival.given().uncounted(now)).compareTo(Timing.LEEWAY) < 0;
    }

    private boolean isNearTheClose() {
        return auction.info().closeNs() - passedNs() < NEAR_CLOSE.toNanos();
    }

    private long passedNs() {
        return auction.trader.client.clock().passedNs().orElse(0);
    }

    private List<TimeBounds> times() {
        return auction.trader.client.clock().readings();
    }

    private boolean isBlurred(Arrival arrival, Reading reading, List<TimeBounds> times) {
        return auction.trader
                        .stores
                        .look(() -> timing(arrival, reading, times).blur())
                        .compareTo(BLUR)
                > 0;
    }

    /** A slow reading leaves the request's start open by as long as it took. */
    private List<TimeBounds> withAQuickerOne(List<TimeBounds> times) {
        askTheTime();
        return Stream.concat(times.stream(), times().stream()).toList();
    }

    private void askTheTime() {
        var _ = auction.trader
                .client
                .clock()
                .readNs()
                .exceptionally(_ -> 0L)
                .completeOnTimeout(0L, GRACE.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private Stored store(Arrival arrival, Reading reading, List<TimeBounds> times) {
        auction.sender.collect();
        return auction.store.write(
                () -> storeInTurn(reading, timing(arrival, reading, times), true),
                () -> arrival.queued(request.isABook()));
    }

    /** Planning and storing are one turn, or two commands in one folder could each spend the same funds. */
    Stored storeInTurn(Reading reading, Timing timing, boolean showsSteps) {
        Unsealed unsealed = auction.store.unsealed(auction);
        boolean isPut = request instanceof Request.Puts;
        // Only these keep to the lots that they name.
        boolean isNarrow = isPut || isChange();
        if (!isNarrow) {
            unsealed.seal();
        }
        Planner.Planned planned = plan(reading, timing, unsealed.riseCents());
        boolean byLine = isPut && !auction.terms().hasLimit();
        if (!unsealed.isApartFrom(planned, byLine)
                && !(byLine && !showsSteps && unsealed.isOverriddenBy(planned, timing))) {
            unsealed.seal();
            planned = plan(reading, timing, BigInteger.ZERO);
        }
        if (!planned.isClean()) {
            return new Stored(planned, timing, List.of(), Optional.empty());
        } else if (planned.together() && !planned.drafts().isEmpty()) {
            Sealing.Book book = auction.trader
                    .sealing(auction.id)
                    .sealBook(
                            planned.drafts(),
                            auction.key(),
                            auction.terms(),
                            auction.trader.writeOnly,
                            request instanceof Request.Book,
                            consent.document()
                                    .map(it -> it.asNote(auction.key(), auction.id))
                                    .orElse(Sealer.NO_NOTE));
            List<Word> members = book.members().stream().map(auction.store::add).toList();
            return new Stored(planned, timing, members, Optional.of(book.commit()));
        }
        List<Word> sealed = unsealed.add(planned);
        if (!isNarrow) {
            unsealed.seal();
        }
        return new Stored(planned, timing, sealed, Optional.empty());
    }

    private Timing timing(Arrival arrival, Reading reading, List<TimeBounds> times) {
        return new Timing(arrival, Moment.now(), times, auction.store.words()::readTimes, !reading.isPartial());
    }

    /** A name that finds no bid may be that of an earlier book's. */
    private Planner.Planned plan(Reading reading, Timing timing, BigInteger unsealedCents) {
        Planner.Planned planned = Planner.plan(auction.setting(reading, timing, unsealedCents), request, consent);
        boolean missed = isChange()
                && timing.read()
                && (!planned.isClean()
                        || planned.steps().stream().anyMatch(step -> step.from().isEmpty()));
        return missed && auction.recall() ? plan(reading, timing, unsealedCents) : planned;
    }

    private boolean isChange() {
        return request instanceof Request.Replace || request instanceof Request.Withdraw;
    }

    /**
     * Funds that the folder takes for held may be free by now. The request stops all the same, since sending it only now would show
     * validators that its amounts pass a bound.
     */
    RuntimeException stopped(Stored stored) {
        Planner.Planned planned = stored.planned();
        if (!stored.timing().read() && planned.lacksOnlyFunds()) {
            Reading reading = readWhole();
            // Without the read it stops as planned, since a caller tries again whatever lacked only a quorum.
            if (reading.isFinal()) {
                require(auction, reading);
                planned = auction.trader.stores.look(() -> plan(reading, Timing.ofPreview(), BigInteger.ZERO));
            }
        }
        var _ = auction.trader.stores.flush();
        return planned.isClean()
                ? refusal(
                        "the folder was out of date, and knew of too little free funds. There are enough now: give it again")
                : new NothingSent(planned.mistakes(), planned.unallowed());
    }

    /** Callers take an exception to mean that nothing has changed, so none may pass once the entries are stored. */
    private Outcome brokenOff(Stored stored, RuntimeException fault) {
        Optional<String> why = Optional.of("it broke off after it was stored: "
                + Objects.requireNonNullElse(fault.getMessage(), fault.toString()));
        return auction.look(view -> new Outcome(
                view.auction(),
                stored.planned().steps().stream()
                        .map(step -> new Outcome.Row(
                                step,
                                Outcome.Verdict.UNCONFIRMED,
                                view.line(step.id()).bid().map(bid -> bid.answering(step.reference(), true)),
                                why))
                        .toList(),
                new Caveats(why, Optional.empty(), List.of(), List.of())));
    }

    /** Seven liars could pass off a settled auction as a cancelled listing, and the copies would then carry its public amounts. */
    private void requireCancellations() {
        var _ = orNotSent(() -> Futures.await(Futures.all(auction.trader.catalogue.lineage(auction.id).stream()
                .filter(listing -> !listing.id().equals(auction.id))
                .map(auction.trader.client.reader()::cancellation)
                .toList())));
    }

    static void require(OwnAuction auction, Reading reading) {
        AuctionInfo info = auction.info();
        requireOpen(info);
        if (reading.shortfall().isPresent()) {
            var _ = auction.trader.stores.flush();
            throw notSent(reading.shortfall().get());
        } else if (auction.trader.client.clock().passedNs().orElse(0) >= info.closeNs()) {
            throw closed(info);
        } else if (auction.isOld()) {
            throw refusal(info.name() + " was listed before 4.0.0, and takes no more entries");
        }
    }

    static void requireOpen(AuctionInfo info) {
        if (info.stage() == Stage.CANCELLED) {
            throw refusal(cancelled(info));
        } else if (info.stage() != Stage.OPEN) {
            throw closed(info);
        }
    }

    static String cancelled(AuctionInfo info) {
        return "%s was cancelled%s. If it is listed again, place or withdraw there what you want to change, and then run 'gavel bid again'"
                .formatted(
                        info.name(), info.reason().map(reason -> ": " + reason).orElse(""));
    }

    static ClusterException closed(AuctionInfo info) {
        return new ClusterException(
                true, info.name() + " has closed. Bids given before may count: 'gavel bid list' shows them");
    }

    /** For what is asked of the cluster before anything is stored. */
    static <T> T orNotSent(Supplier<T> question) {
        try {
            return question.get();
        } catch (ClusterException e) {
            throw notSent(e);
        }
    }

    private static ClusterException notSent(ClusterException shortfall) {
        return shortfall.isRefusal() ? refusal(String.valueOf(shortfall.getMessage())) : new NotSent(shortfall);
    }

    static ClusterException refusal(String why) {
        return new ClusterException(true, "nothing was sent or stored: " + why);
    }
}
