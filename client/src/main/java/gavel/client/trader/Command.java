package gavel.client.trader;

import gavel.client.ClusterException;
import gavel.client.Moment;
import gavel.client.TimeBounds;
import gavel.client.Times;
import gavel.client.sheet.Mistakes;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Rank;
import gavel.protocol.ledger.Stage;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One request on its way: it reads, plans, stores, sends and reads again. */
final class Command {
    /** How long a request waits for a read before it goes by the folder, if it may. Near the close it cannot spare so much. */
    static final Duration BRIEF = Duration.ofSeconds(1);

    private static final Duration BRIEF_NEAR_CLOSE = Duration.ofMillis(250);
    static final Duration NEAR_CLOSE = Duration.ofSeconds(10);

    /** The same for a preview, and for a request that the folder alone would refuse. */
    private static final Duration LONGER = Duration.ofSeconds(2);

    private static final String STOPPED_BY_THE_PAST =
            "the validators were slow, and what the folder last knew of the funds, the lot or your bids did not allow this. That has changed: give it again";

    /**
     * A plan whose entries are on disk, unless it had mistakes.
     *
     * @param sealed those that it made
     * @param commit present if they are a set
     */
    record Stored(OwnAuction auction, Planner.Planned planned, List<Word> sealed, Optional<Entries> commit) {
        List<Word> lastSeals() {
            return auction.look(view -> sealed.stream()
                    .flatMap(word -> Instruction.sealsOf(view, word).stream())
                    .toList());
        }

        /** The folder's single words that have been given above its own since. */
        Stream<Word> laterOwnWords(View view) {
            return sealed.stream()
                    .flatMap(word -> Instruction.sealsOf(view, word).stream())
                    .flatMap(word -> view.line(word.id).above(word))
                    .map(Word::source)
                    .filter(word -> word.wasSeenWhenSealed() && view.counts(word) && !word.isHeldBack())
                    .distinct();
        }

        List<Word> laterOwnWordsToSend(View view) {
            return laterOwnWords(view)
                    .filter(word -> view.line(word.id).awaits(word))
                    .toList();
        }

        /** Its words as they were last sealed, but for those that cannot go yet. */
        List<Word> toSend() {
            return auction.look(view -> Stream.concat(sealed.stream(), planned.resends().stream())
                    .flatMap(word -> Instruction.sealsOf(view, word).stream())
                    .filter(word -> view.counts(word) && !word.isHeldBack())
                    .toList());
        }
    }

    private record Read(OwnAuction auction, CompletableFuture<Survey.Reading> answer, Survey.Reading soFar) {}

    private final Consent consent;
    private final Progress progress;
    private final Duration patience;
    private final Caller caller;

    /** Stands in once the caller has gone. Its words are then dated as any that were stored. */
    private final Caller nobody = Caller.direct(Moment.now());

    /** False once a change has been sent. If an amount stopped its second giving, validators would see that, and a resend would still send it. */
    private boolean checksAmounts = true;

    Command(Caller caller, Consent consent, Progress progress, Duration patience) {
        this.consent = consent;
        this.progress = progress;
        this.patience = patience;
        this.caller = caller;
    }

    Plan plan(OwnAuction addressed, Request request) {
        Read read = read(addressed, request, true);
        OwnAuction auction = read.auction();
        Planner.Planned planned = auction.trader.stores.look(() -> plan(auction, request, read.soFar(), caller));
        var _ = auction.trader.stores.flush();
        return new Plan(planned.steps(), planned.mistakes(), read.soFar().doubt(), planned.exposure());
    }

    Outcome send(OwnAuction addressed, Request request) {
        Read read = read(addressed, request, false);
        Survey.Reading reading = read.soFar();
        if (request instanceof Request.Book && lacksTime(read.auction())) {
            askTheTime(read.auction());
        }

        Stored stored = store(read.auction(), request, reading);
        if (!stored.planned().isClean() && reading.shortfall().isPresent()) {
            reading = awaitUnlessInOutage(read);
            if (!route(read.auction(), request).equals(read.auction())) {
                if (stored.planned().onlyAmountsStopIt()) {
                    throw nothingSent(false, STOPPED_BY_THE_PAST);
                }
                return send(read.auction(), request);
            }
            requireReady(read.auction(), request, reading);
            if (stored.planned().onlyAmountsStopIt()) {
                throw stoppedByItsAmounts(read.auction(), request, reading);
            }
            stored = store(read.auction(), request, reading);
        } else if (!stored.planned().isClean()
                && !stored.planned().onlyAmountsStopIt()
                && timesSince(read.auction()).allMatch(it -> it.width().compareTo(Timing.LEEWAY) > 0)) {
            // A quicker reading may tell its order against another machine's word.
            askTheTime(read.auction());
            stored = store(read.auction(), request, reading);
        }
        if (!stored.planned().isClean()) {
            var _ = addressed.trader.stores.flush();
            throw refusal(stored.planned(), reading);
        }
        try {
            return sendStored(stored, request, read);
        } catch (BookNotSet e) {
            throw e;
        } catch (RuntimeException e) {
            return brokenOff(stored, e);
        }
    }

    /** With other amounts it would have gone before the read. To send it now would show validators that these pass a bound. */
    private RuntimeException stoppedByItsAmounts(OwnAuction auction, Request request, Survey.Reading reading) {
        Planner.Planned now = auction.trader.stores.look(() -> plan(auction, request, reading, caller));
        var _ = auction.trader.stores.flush();
        return now.isClean() ? nothingSent(false, STOPPED_BY_THE_PAST) : refusal(now, reading);
    }

    /** A read that a command gives up ends with its process, so the next try would get no further. */
    private Survey.Reading awaitUnlessInOutage(Read read) {
        OwnAuction auction = read.auction();
        var _ = Survey.await(read.answer(), LONGER);
        if (!read.answer().isDone() && lacksTime(auction)) {
            askTheTime(auction);
        }
        return lacksTime(auction)
                ? auction.survey.awaitIfItBrings(1, read.answer(), Survey.NO_LIMIT)
                : Survey.await(read.answer());
    }

    /** Callers take an exception to mean that nothing has changed, so none may pass once the entries are stored. */
    private static Outcome brokenOff(Stored stored, RuntimeException fault) {
        Optional<String> why = Optional.of("it broke off after it was stored: "
                + Objects.requireNonNullElse(fault.getMessage(), fault.toString()));
        return stored.auction()
                .look(view -> new Outcome(
                        view.auction(),
                        stored.planned().steps().stream()
                                .map(step -> new Outcome.Row(
                                        step,
                                        Outcome.Verdict.UNCONFIRMED,
                                        view.line(Verdicts.line(step))
                                                .bid()
                                                .map(bid -> bid.answering(step.reference(), true)),
                                        why))
                                .toList(),
                        new Caveats(why, Optional.empty(), List.of(), List.of())));
    }

    private Outcome sendStored(Stored stored, Request request, Read read) {
        if (stored.planned().together()) {
            Moment sent = Moment.now();
            Outcome outcome = new Committing(stored, progress, patience).deliver(request);
            return stored.planned().dated() ? outcome : dateBook(stored, request, outcome, sent);
        }
        if (stored.sealed().stream().anyMatch(Word::isUntimed)) {
            dateOnceRead(stored, read.answer());
        }
        Outcome outcome = deliver(Optional.of(request), stored);
        if (!needsRenewal(stored, request, outcome)) {
            return outcome;
        }
        return whyNotFollowed(request, stored.auction(), route(stored.auction(), request))
                .map(why -> new Outcome(
                        outcome.auction(), outcome.rows(), outcome.caveats().withAlert(why)))
                .orElseGet(() -> giveAgain(stored.auction(), Renewal.pinned(request, outcome))
                        .map(second -> Renewal.merged(request, outcome, second))
                        .orElse(outcome));
    }

    /** Sends the folder's own last words that have no receipt or no date. It reads first only if it has to. */
    void finish(OwnAuction auction) {
        Survey.Reading reading = auction.canPlan() ? auction.survey.last() : Survey.await(auction.survey.start());
        List<Word> undated = auction.undated();
        if (!undated.isEmpty()) {
            auction.finishBeforeTheClose();
            reading = Survey.await(auction.survey.start(), brief(auction));
            auction.date(undated, reading, caller);
        }
        sendUnfinished(auction, reading);
        if (reading.shortfall().isPresent() && auction.undated().size() < undated.size()) {
            sendUnfinished(auction, reading);
        }
    }

    private void sendUnfinished(OwnAuction auction, Survey.Reading reading) {
        if (auction.canPlan() && auction.info().stage() == Stage.OPEN) {
            var _ = deliver(
                    Optional.empty(), store(auction, false, () -> Planner.finishing(auction.setting(reading, caller))));
        }
    }

    /** The read that came too late is the soonest that can date the words, and the close may not wait for another. */
    private void dateOnceRead(Stored stored, CompletableFuture<Survey.Reading> late) {
        OwnAuction auction = stored.auction();
        auction.finishBeforeTheClose();
        var _ = late.thenAcceptAsync(
                reading -> {
                    if (reading.shortfall().isEmpty()) {
                        auction.date(stored.sealed(), reading, nobody);
                        auction.sender.send(stored.toSend(), Progress.NONE, Duration.ZERO);
                    }
                },
                Thread::startVirtualThread);
    }

    private Read read(OwnAuction addressed, Request request, boolean preview) {
        OwnAuction auction = route(addressed, request);
        requireOpen(auction, request);
        if (request instanceof Request.Place(List<Wish> wishes)) {
            auction.expect(wishes);
        }
        CompletableFuture<Survey.Reading> answer = auction.survey.start();
        boolean hasBeenRead = auction.canPlan() && auction.hasBeenRead();
        boolean mayGoUnread = isChange(request) || auction.survey.wasEverWhole() || waivesRead();
        Survey.Reading reading = hasBeenRead && (preview || mayGoUnread)
                ? Survey.await(answer, preview ? LONGER : brief(auction))
                : Survey.await(answer);
        if (!preview
                && !answer.isDone()
                && caller.given().uncounted(Moment.now()).compareTo(Timing.LEEWAY) > 0) {
            // Only the read can show what was said while the machine slept, and the request's date would override that.
            reading = awaitUnlessInOutage(new Read(auction, answer, reading));
        } else if (!preview && !answer.isDone()) {
            // A change by a folder that is a whole book behind would have to be checked against every book since.
            reading = auction.survey.awaitIfItBrings(
                    Shortcut.WORTH_IT, answer, left(auction).minus(NEAR_CLOSE));
        }
        if (!route(auction, request).equals(auction)) {
            return read(addressed, request, preview);
        }
        requireReady(auction, request, reading);
        whyNotFollowed(request, addressed, auction).ifPresent(why -> {
            throw nothingSent(true, why);
        });
        return new Read(auction, answer, reading);
    }

    /** A book that went without its date may yet lose to an earlier instruction. So it is confirmed only by a second giving. */
    private Outcome dateBook(Stored first, Request book, Outcome undated, Moment sent) {
        OwnAuction auction = first.auction();
        Optional<Rank> rank = auction.look(
                view -> undated.commit().flatMap(view.present().sets()::in).flatMap(Word::rank));
        if (rank.isEmpty()) {
            return undated;
        }
        long stampNs = rank.get().stampNs();
        auction.stamp = Optional.of(new TimeBounds(sent, stampNs - sent.mostNsUntil(Moment.now()), stampNs));
        try {
            requireOpen(auction, book);
            Caller found = caller.found(patience);
            Stored second =
                    found.is(Caller.Presence.WAITS) ? store(auction, book, auction.survey.last(), found) : first;
            if (second.planned().dated() && second.planned().isClean()) {
                // The first steps say what the trader changed.
                boolean stood = undated.rows().stream().allMatch(row -> row.verdict() == Outcome.Verdict.DONE);
                Stored told = new Stored(auction, (stood ? first : second).planned(), second.sealed(), second.commit());
                return new Committing(told, Progress.NONE, patience).deliver(book);
            }
        } catch (ClusterException | UncheckedIOException _) {
            // The first counts, so this must not say that the bids are as they were.
        }
        Caveats caveats = undated.caveats().orInDoubt(Optional.of(LineView.UNTIMED));
        return new Outcome(undated.auction(), undated.rows(), caveats, undated.commit());
    }

    private static void askTheTime(OwnAuction auction) {
        var _ = auction.trader
                .client
                .clock()
                .readNs()
                .exceptionally(_ -> 0L)
                .completeOnTimeout(0L, brief(auction).toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private boolean lacksTime(OwnAuction auction) {
        return timesSince(auction).findAny().isEmpty();
    }

    private Stream<TimeBounds> timesSince(OwnAuction auction) {
        return auction.trader.client.clock().readings().stream().filter(it -> it.isSince(caller.given()));
    }

    private boolean waivesRead() {
        return consent.kinds().contains(Slip.Kind.UNREAD)
                || consent.ids().stream().anyMatch(id -> id.startsWith(Slip.Kind.UNREAD.name()));
    }

    static Duration brief(OwnAuction auction) {
        return left(auction).compareTo(NEAR_CLOSE) < 0 ? BRIEF_NEAR_CLOSE : BRIEF;
    }

    static Duration left(OwnAuction auction) {
        return Duration.ofNanos(auction.info().closeNs()
                - auction.trader.client.clock().runningNs().orElseGet(Times::nowNs));
    }

    private Stored store(OwnAuction auction, Request request, Survey.Reading reading) {
        Caller found = caller.found(brief(auction));
        if (found.is(Caller.Presence.GONE)) {
            throw nothingSent(true, "its caller no longer waited for it");
        } else if (found.is(Caller.Presence.AWAY) && reading.shortfall().isEmpty()) {
            askTheTime(auction);
        }
        return store(auction, request, reading, found);
    }

    private Stored store(OwnAuction auction, Request request, Survey.Reading reading, Caller found) {
        return store(auction, isChange(request), () -> plan(auction, request, reading, found));
    }

    /** A name that finds no bid may be that of an earlier book's. */
    private Planner.Planned plan(OwnAuction auction, Request request, Survey.Reading reading, Caller found) {
        Planner.Planned planned = Planner.plan(auction.setting(reading, found), request, consent, checksAmounts);
        boolean missed = isChange(request)
                && (!planned.isClean()
                        || planned.steps().stream().anyMatch(step -> step.from().isEmpty()));
        return missed && auction.recall() ? plan(auction, request, reading, found) : planned;
    }

    /** Planning and storing are one turn, or two commands in one folder could each spend the same funds. */
    private Stored store(OwnAuction auction, boolean isChange, Supplier<Planner.Planned> planner) {
        auction.sender.collect();
        return auction.store.write(() -> {
            Unsealed unsealed = auction.store.unsealed(auction);
            // Only a change keeps to the lots that it names.
            if (!isChange) {
                unsealed.seal();
            }
            Planner.Planned planned = planner.get();
            if (!unsealed.isApartFrom(planned)) {
                unsealed.seal();
                planned = planner.get();
            }
            List<Draft> drafts = planned.isClean() ? planned.drafts() : List.of();

            if (planned.together() && !drafts.isEmpty()) {
                Terms terms = auction.store.words().terms().orElseThrow();
                Sealing.Book book = auction.trader
                        .sealing(auction.id)
                        .sealBook(drafts, auction.key(), terms, auction.trader.writeOnly);
                return new Stored(
                        auction,
                        planned,
                        book.members().stream().map(auction.store::add).toList(),
                        Optional.of(book.commit()));
            }
            List<Word> sealed = unsealed.add(drafts);
            if (!isChange || planned.spends()) {
                unsealed.seal();
            }
            return new Stored(auction, planned, sealed, Optional.empty());
        });
    }

    private Survey.Reading sendAndRead(OwnAuction auction, List<Word> words) {
        auction.sender.send(words, progress, patience);
        CompletableFuture<Survey.Reading> answer = auction.survey.start();
        // An answer shows that validators are there, and then a true word is worth the wait.
        boolean answered = auction.look(
                _ -> words.isEmpty() || words.stream().anyMatch(word -> word.isProven() || word.against.isPresent()));
        return answered ? Survey.awaitOnAnyLine(answer, patience) : Survey.await(answer, BRIEF);
    }

    private Outcome deliver(Optional<Request> request, Stored stored) {
        OwnAuction auction = stored.auction();
        List<Word> sent = stored.toSend();
        Survey.Reading first = sendAndRead(auction, sent);
        List<Word> dated = sent;
        if (Stream.concat(stored.sealed().stream(), stored.planned().resends().stream())
                .anyMatch(Word::isUntimed)) {
            if (first.shortfall().isEmpty() && stored.lastSeals().stream().anyMatch(Word::isUntimed)) {
                auction.date(stored.lastSeals(), first, caller.found(patience));
            }
            dated = stored.toSend();
        }
        Survey.Reading reading = dated.equals(sent) ? first : sendAndRead(auction, dated);
        Outcome outcome = judge(request, stored, reading);
        if (reading.shortfall().isPresent()
                || outcome.rows().stream().noneMatch(row -> row.verdict() == Outcome.Verdict.UNCONFIRMED)
                || auction.look(view -> stored.laterOwnWords(view).findAny().isEmpty())) {
            return outcome;
        }
        // Another thread's later word is on its way, or has just arrived. Its receipt settles this one too.
        if (!auction.look(stored::laterOwnWordsToSend).isEmpty()) {
            auction.sender.send(
                    auction.store.write(() -> stored.laterOwnWordsToSend(auction.view())), Progress.NONE, patience);
        }
        return judge(request, stored, reading);
    }

    private Outcome judge(Optional<Request> request, Stored stored, Survey.Reading reading) {
        OwnAuction auction = stored.auction();
        auction.sender.collect();
        List<String> unwritten = auction.trader.stores.flush();
        return auction.look(view -> {
            Verdicts verdicts = new Verdicts(
                    request,
                    stored.planned(),
                    stored.sealed(),
                    view,
                    reading.doubt(),
                    auction.trader.client.clock().strays());

            Caveats caveats = auction.caveats(view, reading, verdicts.alerts(), unwritten);

            return new Outcome(view.auction(), verdicts.rows(), caveats.orInDoubt(verdicts.unconfirmedBeside()));
        });
    }

    /** Whether it was sealed for a key or a listing that has since proved to be out of use. */
    private static boolean needsRenewal(Stored stored, Request request, Outcome outcome) {
        OwnAuction auction = stored.auction();
        return outcome.caveats().doubt().isEmpty()
                && (outcome.rows().isEmpty()
                        || outcome.rows().stream().anyMatch(row -> row.verdict() != Outcome.Verdict.DONE))
                && route(auction, request).info().stage() == Stage.OPEN
                && auction.look(view -> Stream.concat(
                                stored.sealed().stream(),
                                stored.planned().resends().stream().filter(view::isVoid))
                        .anyMatch(word -> !view.counts(word)));
    }

    /** Gives a request once more, dated when it was first given. It is empty if nothing could be sent. */
    private Optional<Outcome> giveAgain(OwnAuction addressed, Request request) {
        checksAmounts = !isChange(request);
        try {
            Read read = read(addressed, request, false);
            Stored stored = store(read.auction(), request, read.soFar());
            return Optional.of(stored)
                    .filter(it -> it.planned().isClean())
                    .map(it -> deliver(Optional.of(request), it));
        } catch (ClusterException | IllegalArgumentException | UncheckedIOException _) {
            // The first entries are stored, and their verdicts say that they are not confirmed.
            return Optional.empty();
        }
    }

    /** A change goes to the listing that has taken a cancelled one's place, where it is the bid's last word. */
    private static OwnAuction route(OwnAuction auction, Request request) {
        return isChange(request) ? auction.present() : auction;
    }

    /** The exchange could otherwise have an amount opened sooner, or shown to more, than its trader had agreed to. */
    private static Optional<String> whyNotFollowed(Request request, OwnAuction addressed, OwnAuction successor) {
        if (!(request instanceof Request.Replace) || successor.equals(addressed)) {
            return Optional.empty();
        }
        boolean closesEarlier = closeNs(successor) < closeNs(addressed);
        return Optional.of("%s has been listed again, and now %s: if you accept that, give this in the new listing"
                        .formatted(successor.info().name(), closesEarlier ? "closes earlier" : "publishes its bids"))
                .filter(_ -> closesEarlier || (addressed.isConfidential() && !successor.isConfidential()));
    }

    /** The id hashes the terms, but an ended listing's close is only the validators' word. */
    private static long closeNs(OwnAuction auction) {
        return auction.trader
                .stores
                .look(() -> auction.store.words().terms())
                .map(terms -> terms.listing().closeNs())
                .orElseGet(() -> auction.info().closeNs());
    }

    private static boolean isChange(Request request) {
        return request instanceof Request.Replace || request instanceof Request.Withdraw;
    }

    private static void requireOpen(OwnAuction auction, Request request) {
        AuctionInfo info = auction.info();
        if (info.stage() != Stage.OPEN && !(info.stage() == Stage.CANCELLED && isChange(request))) {
            throw new ClusterException(
                    true,
                    info.name()
                            + info.reason()
                                    .map(reason -> " was cancelled: " + reason)
                                    .orElse(" has closed. Bids given before may count: 'gavel bid list' shows them"));
        }
    }

    private static void requireReady(OwnAuction auction, Request request, Survey.Reading reading) {
        requireOpen(auction, request);
        reading.shortfall().filter(it -> it.isRefusal() || !auction.canPlan()).ifPresent(shortfall -> {
            throw nothingSent(shortfall.isRefusal(), shortfall.getMessage());
        });
        if (auction.isOld()) {
            throw nothingSent(true, auction.info().name() + " was listed before 4.0.0, and takes no more entries");
        }
    }

    /** What the folder alone finds wrong may be right, so that is the cluster's trouble and not the trader's. */
    private static RuntimeException refusal(Planner.Planned planned, Survey.Reading reading) {
        boolean onlyUnread = planned.unallowed().stream().allMatch(slip -> slip.kind() == Slip.Kind.UNREAD);
        if (reading.doubt().isEmpty() || (planned.mistakes().isEmpty() && !onlyUnread)) {
            return new NothingSent(planned.mistakes(), planned.unallowed());
        }
        return nothingSent(
                false,
                planned.mistakes().isEmpty()
                        ? planned.unallowed().getFirst().message()
                        : Mistakes.describe(reading.doubt().get() + ". By what the folder knows", planned.mistakes()));
    }

    private static ClusterException nothingSent(boolean refusal, @Nullable String why) {
        return new ClusterException(refusal, "nothing was sent or stored: " + why);
    }
}
