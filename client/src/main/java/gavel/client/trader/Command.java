package gavel.client.trader;

import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.clock.Moment;
import gavel.client.clock.TimeBounds;
import gavel.client.trader.Survey.Depth;
import gavel.client.trader.Survey.Reading;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.bid.Entries;
import gavel.protocol.ledger.Stage;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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

    /** How long a preview waits for a read before it goes by the folder. */
    private static final Duration PREVIEW = Duration.ofSeconds(2);

    /**
     * A plan whose entries are on disk, unless it had mistakes.
     *
     * @param sealed those that it made
     * @param commit present if they are a set
     */
    record Stored(Planner.Planned planned, Timing timing, List<Word> sealed, Optional<Entries> commit) {}

    private final OwnAuction auction;
    private final Request request;
    private final Consent consent;

    Command(OwnAuction auction, Request request, Consent consent) {
        this.auction = auction;
        this.request = request;
        this.consent = consent;
    }

    Plan plan() {
        prepare();
        CompletableFuture<Reading> read = auction.survey.start(Depth.WHOLE);
        Reading reading = auction.canPlanByTheFolder() ? Survey.await(read, PREVIEW) : Survey.await(read);
        requireOpen();
        if (reading.refusal().isPresent() || !auction.canPlanByTheFolder()) {
            require(reading);
        }
        Planner.Planned planned = auction.trader.stores.look(() -> plan(reading, Timing.ofPreview()));
        var _ = auction.trader.stores.flush();
        return new Plan(planned.steps(), planned.mistakes(), reading.doubt(), planned.exposure());
    }

    Outcome send(Caller caller, Progress progress, Duration patience) {
        prepare();
        Reading reading = isDirect() ? readIfQuick(caller) : readWhole();
        require(reading);
        if (request instanceof Request.Again) {
            requireCancellations();
        }
        List<TimeBounds> times = times();
        if (times.stream().noneMatch(it -> it.isSince(caller.given()))) {
            // The client keeps only a few, and those of slower reads may have come last.
            throw new NotSent(new ClusterException(false, "the validators' time is not known"));
        } else if (!caller.goesAhead()) {
            throw refusal("its caller no longer waited for it");
        }
        Stored stored = store(caller, reading, times);
        if (!stored.planned().isClean() && stored.timing().wasUnsure()) {
            // A quicker reading may tell its order against another machine's word.
            askTheTime();
            stored = store(
                    caller,
                    reading,
                    Stream.concat(times.stream(), times().stream()).toList());
        }
        if (!stored.planned().isClean()) {
            throw stopped(caller, stored);
        }
        try {
            caller.stored(Stream.concat(
                            stored.sealed().stream().map(word -> word.slot),
                            stored.commit().map(commit -> commit.slot(auction.id, auction.trader.shard, 0)).stream())
                    .toList());
            return new Delivery(auction, request, stored, progress, patience).deliver();
        } catch (BookNotSet e) {
            throw e;
        } catch (RuntimeException e) {
            return brokenOff(stored, e);
        }
    }

    private void prepare() {
        requireOpen();
        if (request instanceof Request.Place(List<Wish> wishes)) {
            auction.expect(wishes);
        }
    }

    private boolean isDirect() {
        try {
            return (request instanceof Request.Book || request instanceof Request.Withdraw)
                    && Planner.isDirect(request, auction.terms(), consent);
        } catch (ClusterException e) {
            throw notSent(e);
        }
    }

    private Reading readWhole() {
        return Survey.await(auction.survey.start(Depth.WHOLE));
    }

    private Reading readIfQuick(Caller caller) {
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
        return late.isFinal() ? late : isPrompt(caller) ? reading : readWhole();
    }

    private static boolean isPrompt(Caller caller) {
        Moment now = Moment.now();
        return caller.given().until(now).compareTo(PROMPT) < 0
                && caller.heldUp().plus(caller.given().uncounted(now)).compareTo(Timing.LEEWAY) < 0;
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

    private void askTheTime() {
        var _ = auction.trader
                .client
                .clock()
                .readNs()
                .exceptionally(_ -> 0L)
                .completeOnTimeout(0L, GRACE.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    /** Planning and storing are one turn, or two commands in one folder could each spend the same funds. */
    private Stored store(Caller caller, Reading reading, List<TimeBounds> times) {
        auction.sender.collect();
        return auction.store.write(() -> {
            Timing timing = timing(caller, reading, times);
            Unsealed unsealed = auction.store.unsealed(auction);
            // Only a change keeps to the lots that it names.
            if (!isChange()) {
                unsealed.seal();
            }
            Planner.Planned planned = plan(reading, timing);
            if (!unsealed.isApartFrom(planned)) {
                unsealed.seal();
                planned = plan(reading, timing);
            }
            List<Draft> drafts = planned.isClean() ? planned.drafts() : List.of();
            if (planned.together() && !drafts.isEmpty()) {
                Sealing.Book book = auction.trader
                        .sealing(auction.id)
                        .sealBook(drafts, auction.key(), auction.terms(), auction.trader.writeOnly);
                List<Word> members =
                        book.members().stream().map(auction.store::add).toList();
                return new Stored(planned, timing, members, Optional.of(book.commit()));
            }
            List<Word> sealed = unsealed.add(drafts);
            if (!isChange() || planned.spends()) {
                unsealed.seal();
            }
            return new Stored(planned, timing, sealed, Optional.empty());
        });
    }

    private Timing timing(Caller caller, Reading reading, List<TimeBounds> times) {
        return new Timing(caller, Moment.now(), times, auction.store.words()::readTimes, !reading.isPartial());
    }

    /** A name that finds no bid may be that of an earlier book's. */
    private Planner.Planned plan(Reading reading, Timing timing) {
        Planner.Planned planned = Planner.plan(auction.setting(reading, timing), request, consent);
        boolean missed = isChange()
                && timing.read()
                && (!planned.isClean()
                        || planned.steps().stream().anyMatch(step -> step.from().isEmpty()));
        return missed && auction.recall() ? plan(reading, timing) : planned;
    }

    private boolean isChange() {
        return request instanceof Request.Replace || request instanceof Request.Withdraw;
    }

    /**
     * Funds that the folder takes for held may be free by now. The request stops all the same, since sending it only now would show
     * validators that its amounts pass a bound.
     */
    private RuntimeException stopped(Caller caller, Stored stored) {
        Planner.Planned planned = stored.planned();
        if (!stored.timing().read() && planned.lacksOnlyFunds()) {
            Reading reading = readWhole();
            require(reading);
            planned = auction.trader.stores.look(() -> plan(reading, timing(caller, reading, times())));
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
        try {
            var _ = Futures.await(Futures.all(auction.trader.catalogue.lineage(auction.id).stream()
                    .filter(listing -> !listing.id().equals(auction.id))
                    .map(auction.trader.client.reader()::cancellation)
                    .toList()));
        } catch (ClusterException e) {
            throw notSent(e);
        }
    }

    private void require(Reading reading) {
        requireOpen();
        if (reading.shortfall().isPresent()) {
            var _ = auction.trader.stores.flush();
            throw notSent(reading.shortfall().get());
        } else if (passedNs() >= auction.info().closeNs()) {
            throw closed();
        } else if (auction.isOld()) {
            throw refusal(auction.info().name() + " was listed before 4.0.0, and takes no more entries");
        }
    }

    private void requireOpen() {
        AuctionInfo info = auction.info();
        if (info.stage() == Stage.CANCELLED) {
            throw refusal(
                    "%s was cancelled%s. If it is listed again, place or withdraw there what you want to change, and then run 'gavel bid again'"
                            .formatted(
                                    info.name(),
                                    info.reason().map(reason -> ": " + reason).orElse("")));
        } else if (info.stage() != Stage.OPEN) {
            throw closed();
        }
    }

    private ClusterException closed() {
        return new ClusterException(
                true, auction.info().name() + " has closed. Bids given before may count: 'gavel bid list' shows them");
    }

    private static ClusterException notSent(ClusterException shortfall) {
        return shortfall.isRefusal() ? refusal(String.valueOf(shortfall.getMessage())) : new NotSent(shortfall);
    }

    private static ClusterException refusal(String why) {
        return new ClusterException(true, "nothing was sent or stored: " + why);
    }
}
