package gavel.client.trader;

import gavel.client.ClusterException;
import gavel.client.clock.CarriedTime;
import gavel.client.clock.CarriedTime.Time;
import gavel.client.clock.Moment;
import gavel.client.clock.TimeBounds;
import gavel.client.trader.Survey.Depth;
import gavel.crypto.sign.VerifyingKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One listing's direct instructions, until they are sent. They are sealed in the order in which they came, and all that have come by
 * then share their sealing and one write to disk. Nothing is read for them while the folder has the listing and the clock a
 * {@link CarriedTime}. Thread-safe.
 */
final class Direct {
    private record Given(Command command, Caller caller, Duration patience, CompletableFuture<Saved> answer) {}

    private record Sent(Given given, Saving saving) {}

    private final OwnAuction auction;
    private final Queue<Given> waiting = new ConcurrentLinkedQueue<>();
    private final Rounds<Boolean> rounds = new Rounds<>(this::serve);

    /** Rows that have their answers from the validators, and whether a thread is on its way to judge them. */
    private final Queue<Sent> answered = new ConcurrentLinkedQueue<>();

    private final AtomicBoolean isJudgingDue = new AtomicBoolean();

    /** The folder's newest key at the last read. Only rounds use it. */
    private Optional<VerifyingKey> askedWith = Optional.empty();

    Direct(OwnAuction auction) {
        this.auction = auction;
    }

    /** Two threads' instructions must wait in the order of their moments, so the moment is taken here. */
    synchronized CompletableFuture<Saved> give(Request request, Consent consent, Duration patience) {
        Moment given = auction.trader.given();
        return give(request, consent, () -> given, patience);
    }

    CompletableFuture<Saved> give(Request request, Consent consent, Caller caller, Duration patience) {
        if (!(request instanceof Request.Puts || request instanceof Request.Book)
                || consent.shown().isPresent()) {
            throw new IllegalArgumentException("only rows to put and whole books, with no preview, go without a read");
        }
        Given given = new Given(new Command(auction, request, consent), caller, patience, new CompletableFuture<>());
        waiting.add(given);
        var _ = rounds.next();
        return given.answer();
    }

    private boolean serve() {
        List<Given> batch = new ArrayList<>();
        try {
            var _ = NotSent.retrying(this::keepsAnyWaiting, this::getReady);
            Stream.generate(waiting::poll).takeWhile(Objects::nonNull).forEach(batch::add);
            batch.removeIf(this::isGivenUp);
            if (!batch.isEmpty()) {
                List<Runnable> steps = new ArrayList<>();
                List<Sent> rows = new ArrayList<>();
                auction.store.transact(() -> {
                    auction.sender.collect();
                    batch.forEach(given -> steps.add(store(given, rows)));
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
        return true;
    }

    /** Under a credit limit only the folder can judge the funds. A command has their bids in the extract that chose its auction. */
    private void followOtherMachines() {
        if (auction.survey.since(waiting.element().caller().given()).isEmpty()) {
            if (!auction.isInTheRush()) {
                var _ = Survey.await(auction.survey.start(Depth.PAGE), Survey.BRIEF);
            }
            auction.trader.keepCurrent();
        }
    }

    /** In the rush, validators put bids before reads. Asking then could cost the bid, and would add to their load when it is worst. */
    private boolean willDo(Time time) {
        return time.isFresh()
                || auction.info().closeNs() - time.ns() - time.setAside().toNanos() < ListingRead.RUSH.toNanos();
    }

    private boolean keepsAnyWaiting(NotSent why) {
        waiting.removeIf(given -> {
            boolean isOver = given.caller().given().until(Moment.now()).compareTo(given.patience()) >= 0;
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
            Time time = dated(given.caller());
            Command.Stored stored =
                    given.command().storeInTurn(auction.survey.last(), timing(given.caller(), time), false);
            return stored.planned().isClean()
                    ? () -> send(given, stored, time, rows)
                    : () -> answer(given, () -> {
                        throw given.command().stopped(given.caller(), stored);
                    });
        } catch (RuntimeException e) {
            return () -> answer(given, () -> {
                throw e;
            });
        }
    }

    private Time dated(Caller caller) {
        Time time = time(caller.given())
                .filter(_ -> caller.given().runsTo(Moment.now()))
                .orElseThrow(() -> new NothingSent(
                        List.of(
                                "the machine slept, or its clock was set, while this waited: give it again if you still mean it"),
                        List.of()));
        if (time.ns() - CarriedTime.AHEAD.toNanos() >= auction.info().closeNs()) {
            throw Command.closed(auction.info());
        }
        return time;
    }

    private static Timing timing(Caller caller, Time time) {
        long dateNs = time.ns() - caller.heldUp().toNanos();
        return new Timing(
                caller, Moment.now(), List.of(new TimeBounds(caller.given(), dateNs, dateNs)), Stream::empty, false);
    }

    private Optional<Time> time(Moment then) {
        return auction.trader.client.clock().carried().at(then);
    }

    private void send(Given given, Command.Stored stored, Time time, List<Sent> rows) {
        given.caller().stored(stored.slots(auction));
        Saving saving = new Saving(auction, given.caller(), stored, time.setAside());
        if (stored.planned().together()) {
            auction.trader.booksUnderWay.add(auction.id);
            answer(given, saving::sendBook);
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
                            ? () -> answer(sent.given(), sent.saving()::ofRowsAfterARead)
                            : reply(sent.given(), sent.saving()::ofRows))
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
