package gavel.client.trader;

import gavel.client.ClusterException;
import gavel.client.clock.CarriedTime;
import gavel.client.clock.CarriedTime.Time;
import gavel.client.clock.Moment;
import gavel.client.trader.Survey.Depth;
import gavel.crypto.sign.VerifyingKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One listing's direct instructions, until they are sent. They are sealed in their folder's order, and all that have come by
 * then share their sealing and one write to disk. Nothing is read for them while the folder has the listing and the clock a
 * {@link CarriedTime}. Thread-safe.
 */
final class Direct {
    private record Given(Command command, Caller caller, Duration patience, CompletableFuture<Saved> answer) {
        Arrival arrival() {
            return caller.arrival();
        }
    }

    private record Sent(Given given, Saving saving) {}

    /** One that was held up for longer goes only after a read. */
    private static final Duration PROMPT = Duration.ofSeconds(1);

    private static final Comparator<Given> BY_NUMBER =
            Comparator.comparingLong(given -> given.arrival().number());

    private final OwnAuction auction;
    private final Queue<Given> waiting = new PriorityBlockingQueue<>(1, BY_NUMBER);

    /** Those of them that wait for no other instruction. The earlier ones here then go with them. */
    private final Set<Given> urgent = ConcurrentHashMap.newKeySet();

    private final Rounds<Boolean> rounds = new Rounds<>(this::serve);

    /** Rows that have their answers from the validators, and whether a thread is on its way to judge them. */
    private final Queue<Sent> answered = new ConcurrentLinkedQueue<>();

    private final AtomicBoolean isJudgingDue = new AtomicBoolean();

    /** The folder's newest key at the last read. Only rounds use it. */
    private Optional<VerifyingKey> askedWith = Optional.empty();

    /** When the last read for a held-up instruction began, of those that were answered. */
    private volatile Optional<Moment> readSince = Optional.empty();

    Direct(OwnAuction auction) {
        this.auction = auction;
    }

    CompletableFuture<Saved> give(Request request, Consent consent, Duration patience) {
        requireDirect(request, consent);
        Arrival arrival = auction.trader.arrive();
        CompletableFuture<Saved> answer = give(request, consent, () -> arrival, patience);
        var _ = answer.whenComplete((_, _) -> arrival.close());
        return answer;
    }

    CompletableFuture<Saved> give(Request request, Consent consent, Caller caller, Duration patience) {
        requireDirect(request, consent);
        Given given = new Given(new Command(auction, request, consent), caller, patience, new CompletableFuture<>());
        given.arrival().isFor(auction.id);
        if (given.command().onlyClears()) {
            urgent.add(given);
            var _ = given.answer().whenComplete((_, _) -> urgent.remove(given));
        }
        waiting.add(given);
        var _ = rounds.next();
        return given.answer();
    }

    private static void requireDirect(Request request, Consent consent) {
        if (!(request instanceof Request.Puts || request instanceof Request.Book) || consent.needsARead()) {
            throw new IllegalArgumentException("only rows to put and whole books, with no preview, go without a read");
        }
    }

    /** Waits for the first one's turn, and takes it with all that directly follow it. */
    private void takeDue(List<Given> batch) {
        for (Given first = waiting.peek(); first != null && batch.isEmpty(); first = waiting.peek()) {
            Given head = first;
            head.arrival()
                    .awaitTurn(true, head.command().turn(), () -> !urgent.isEmpty() || !head.equals(waiting.peek()));
            if (head.equals(waiting.peek())) {
                batch.add(waiting.remove());
            }
        }
        for (Given next = waiting.peek(); next != null; next = waiting.peek()) {
            if (batch.isEmpty()
                    || (urgent.isEmpty()
                            && !next.arrival().isNextAfter(batch.getLast().arrival()))) {
                var _ = rounds.next();
                break;
            }
            batch.add(waiting.remove());
        }
        batch.sort(BY_NUMBER);
        batch.forEach(urgent::remove);
    }

    private boolean serve() {
        List<Given> batch = new ArrayList<>();
        try {
            var _ = NotSent.retrying(this::keepsAnyWaiting, this::getReady);
            takeDue(batch);
            batch.removeIf(this::isGivenUp);
            if (!batch.isEmpty()) {
                List<Runnable> steps = new ArrayList<>();
                List<Sent> rows = new ArrayList<>();
                var _ = auction.store.write(() -> {
                    auction.sender.collect();
                    batch.forEach(given -> steps.add(store(given, rows)));
                    return steps;
                });
                steps.forEach(Runnable::run);
                sendRows(rows);
            }
        } catch (NotSent _) {
            // Each has been told, and what has come since has a round of its own.
        } catch (RuntimeException | Error e) {
            if (batch.isEmpty()) {
                Stream.generate(waiting::poll).takeWhile(Objects::nonNull).forEach(batch::add);
            }
            batch.forEach(given -> answer(given, () -> {
                throw e;
            }));
        }
        return true;
    }

    private boolean getReady() {
        if (waiting.isEmpty()) {
            return true;
        }
        Command.requireOpen(auction.info());
        VerifyingKey newest = auction.trader.keys.current().getFirst().verifyingKey();
        // The exchange may have revoked the one that the folder knows the listing to take.
        boolean isKeyKnown = auction.admittedKey()
                .filter(key -> key.equals(newest) || askedWith.equals(Optional.of(newest)))
                .isPresent();
        if (!isKeyKnown || time(Moment.now()).filter(this::willDo).isEmpty()) {
            CompletableFuture<Survey.Reading> reading = auction.survey.start(Depth.TIME);
            var _ = Command.orNotSent(auction::terms);
            Command.require(auction, Survey.await(reading));
            askedWith = Optional.of(newest);
            if (time(Moment.now()).isEmpty()) {
                throw new NotSent(new ClusterException(false, "the validators took too long to give their time"));
            }
        }
        if (Command.orNotSent(auction::terms).hasLimit()
                && auction.trader.openWatch().isEmpty()) {
            followOtherMachines();
        }
        if (waiting.stream().anyMatch(it -> it.arrival().heldUp().isPositive()) && !auction.isInTheRush()) {
            // It must not override what another machine has said meanwhile.
            Moment asked = Moment.now();
            if (Survey.await(auction.survey.start(Depth.PAGE), Survey.BRIEF)
                    .shortfall()
                    .isEmpty()) {
                readSince = Optional.of(asked);
            }
        }
        return true;
    }

    /** Under a credit limit only the folder can judge the funds. A command has their bids in the extract that chose its auction. */
    private void followOtherMachines() {
        if (auction.survey.since(waiting.element().arrival().given()).isEmpty()) {
            if (!auction.isInTheRush()) {
                var _ = Survey.await(auction.survey.start(Depth.PAGE), Survey.BRIEF);
            }
            auction.trader.keepCurrent();
        }
    }

    /** In the rush, validators put bids before reads. Asking then could cost the bid, and would add to their load when it is worst. */
    private boolean willDo(Time time) {
        return time.isFresh() || auction.info().closeNs() - time.ns() < ListingRead.RUSH.toNanos();
    }

    private boolean keepsAnyWaiting(NotSent why) {
        waiting.removeIf(given -> {
            boolean isOver = given.arrival().given().until(Moment.now()).compareTo(given.patience()) >= 0;
            if (isOver) {
                answer(given, () -> {
                    throw why;
                });
            }
            return isOver;
        });
        return !waiting.isEmpty();
    }

    private boolean isGivenUp(Given given) {
        if (!given.answer().isDone() && given.caller().goesAhead()) {
            return false;
        }
        answer(given, () -> {
            throw Command.refusal("its caller no longer waited for it");
        });
        return true;
    }

    /** Returns what follows once the write has ended. */
    private Runnable store(Given given, List<Sent> rows) {
        try {
            Command.Stored stored = given.command().storeInTurn(auction.survey.last(), timing(given.arrival()), false);
            return stored.planned().isClean()
                    ? () -> send(given, stored, rows)
                    : () -> answer(given, () -> {
                        throw given.command().stopped(stored);
                    });
        } catch (RuntimeException e) {
            return () -> answer(given, () -> {
                throw e;
            });
        }
    }

    private Timing timing(Arrival arrival) {
        Time time = time(arrival.given())
                .filter(_ -> arrival.given().runsTo(Moment.now()))
                .orElseThrow(() -> new NothingSent(
                        List.of(
                                "the machine slept, or its clock was set, while this waited: give it again if you still mean it"),
                        List.of()));
        if (time.passedNs() - CarriedTime.AHEAD.toNanos() >= auction.info().closeNs()) {
            throw Command.closed(auction.info());
        } else if (arrival.heldUp().compareTo(PROMPT) > 0
                && readSince
                        .filter(it -> !arrival.given().until(it).isNegative())
                        .isEmpty()) {
            throw NothingSent.overtaken("this call was held up, and your bids may have been changed while it");
        }
        return Timing.at(arrival, time.ns(), false);
    }

    private Optional<Time> time(Moment then) {
        return auction.trader.client.clock().carried().at(then);
    }

    private void send(Given given, Command.Stored stored, List<Sent> rows) {
        given.command().announce(given.caller(), stored);
        Saving saving = new Saving(auction, stored);
        if (stored.planned().together()) {
            auction.trader.booksUnderWay.add(auction.id);
            Thread.startVirtualThread(() -> reply(new Sent(given, saving), () -> saving.sendBook(given.caller()))
                    .run());
        } else {
            rows.add(new Sent(given, saving));
        }
    }

    /** Each is judged once its rows have their answers, or its patience is up. The sending goes on behind it. */
    private void sendRows(List<Sent> rows) {
        Iterator<CompletableFuture<Void>> answers = auction.sender
                .sendUnawaited(rows.stream().map(sent -> sent.saving().words()).toList())
                .iterator();
        for (Sent sent : rows) {
            var _ = answers.next()
                    .completeOnTimeout(null, sent.saving().patience().toNanos(), TimeUnit.NANOSECONDS)
                    .thenRun(() -> {
                        answered.add(sent);
                        if (!isJudgingDue.getAndSet(true)) {
                            Thread.startVirtualThread(this::judge);
                        }
                    });
        }
    }

    /** All that have come share one look and one write, so a busy account that falls behind catches up. */
    private void judge() {
        List<Runnable> replies = auction.trader.stores.look(() -> {
            isJudgingDue.set(false);
            List<Sent> due =
                    Stream.generate(answered::poll).takeWhile(Objects::nonNull).toList();
            auction.sender.collect();
            return due.stream()
                    .<Runnable>map(sent -> sent.saving().needsARead()
                            ? () -> reply(sent, sent.saving()::ofRowsAfterARead).run()
                            : reply(sent, sent.saving()::ofRows))
                    .toList();
        });
        auction.store.keepLearnt();
        replies.stream().skip(1).forEach(Thread::startVirtualThread);
        replies.stream().limit(1).forEach(Runnable::run);
    }

    /** On a thread of its own, since the work may wait, and so may whatever the caller does with the answer. */
    private static void answer(Given given, Supplier<Saved> work) {
        Thread.startVirtualThread(() -> reply(given, work).run());
    }

    private static Runnable reply(Sent sent, Supplier<Saved> work) {
        AtomicBoolean mayCount = new AtomicBoolean();
        Runnable reply = reply(sent.given(), () -> {
            Saved saved = work.get();
            mayCount.set(saved.rows().stream().anyMatch(row -> row.verdict() != Saved.Verdict.REFUSED));
            return saved;
        });
        return () -> {
            if (mayCount.get()) {
                sent.given().command().outlast(sent.saving().stored());
            }
            reply.run();
        };
    }

    /** Does the work, and returns what tells the caller. */
    private static Runnable reply(Given given, Supplier<Saved> work) {
        try {
            Saved saved = work.get();
            return () -> given.answer().complete(saved);
        } catch (RuntimeException | Error e) {
            return () -> given.answer().completeExceptionally(e);
        }
    }
}
