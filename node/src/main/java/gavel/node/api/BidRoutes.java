package gavel.node.api;

import gavel.core.host.Busy;
import gavel.core.host.Strain;
import gavel.core.host.Threshold;
import gavel.core.host.Timer;
import gavel.core.receipt.ClientRequest;
import gavel.core.receipt.Sender;
import gavel.node.port.FairQueue;
import gavel.node.port.Incoming;
import gavel.node.watch.BidMetrics;
import gavel.node.watch.Overload;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Takes entries, and says what became of them. */
final class BidRoutes {
    /** Slots on their way to the core's thread. Past it, those who have sent most are refused. */
    private static final int MOST_QUEUED = 8_192;

    /** There may be only one turn in a tick, and it must take in a tick's requests on a machine that is short of time. */
    private static final Duration ENTRIES_TURN = Duration.ofMillis(6);

    private static final Duration LOOKUPS_TURN = Duration.ofMillis(1);

    private static final String TOO_MANY_ENTRIES = "a request has at most " + Limits.ENTRIES + " entries";
    private static final String TOO_MANY_SLOTS = "a request has at most " + Limits.SLOTS + " slots";

    private final Backend backend;
    private final BidMetrics metrics;
    private final Bodies entryBodies = new Bodies(Limits.ENTRIES * Entries.SIZE, TOO_MANY_ENTRIES, 64 << 20);
    private final Bodies slotBodies = new Bodies(Limits.SLOTS * Digest.SIZE, TOO_MANY_SLOTS, 8 << 20);
    private final FairQueue entryQueue;
    private final FairQueue lookupQueue;
    private final FateRoute fates;

    BidRoutes(Backend backend, Access access, BidMetrics metrics) {
        this.backend = backend;
        this.metrics = metrics;
        this.entryQueue =
                backend.queueForCore(ENTRIES_TURN, Threshold.WAITING.standard()).oldestFirst(Limits.ENTRIES);
        this.lookupQueue = backend.readsOnCore(LOOKUPS_TURN, MOST_QUEUED);
        this.fates = new FateRoute(backend, access);
    }

    /** The hot path: one copy, one check of form, and one hop to the core and back. */
    void submit(Request request) {
        Digest auction = request.auction();
        Optional<Integer> withinMs = request.number("withinMs", Integer.MAX_VALUE);
        int keep = request.number("keep", Limits.ENTRIES).orElse(0);
        Optional<Integer> standbyFor = request.number("standbyFor", Integer.MAX_VALUE);
        entryBodies.read(request, body -> {
            Entries entries = Request.parse("the entries", () -> new Entries(body));
            long arrivedNs = System.nanoTime();
            requireCount(entries.count(), Limits.ENTRIES, TOO_MANY_ENTRIES);
            boolean abridged =
                    entries.count() > 1 && request.number("abridged", 1).orElse(0) == 1;
            Consumer<Answers> reply =
                    answers -> answer(request, entries, abridged ? answers.abridged() : answers, arrivedNs);
            Consumer<Answers> proving = request.number("proveLate", 1).orElse(0) == 1
                    ? answers -> backend.validator().proveLate(auction, entries, answers, reply)
                    : reply;
            long expectedMs = expectedMs();
            Strain strain = backend.validator().self().strain();
            Runnable take =
                    () -> backend.validator().submit(auction, entries, sender(request, arrivedNs, keep), proving);
            if (standbyFor.isPresent()) {
                if (strain.holdsUpOthers()
                        || expectedMs > Timer.STRAIN.ms()
                        || !standBy(request, auction, standbyFor.get(), entries.count(), take)) {
                    request.incoming().replyLazily();
                }
                return;
            }
            metrics.received(entries.count());
            if (strain.holdsUpOthers()) {
                metrics.busy(Busy.HOLDS_UP_PEERS, entries.count());
                reply.accept(busy(entries.count()));
            } else if (withinMs.isPresent() && expectedMs > withinMs.get() && !strain.isHeldUp()) {
                metrics.busy(Busy.TOO_SLOW_FOR_CLIENT, entries.count());
                reply.accept(busy(entries.count()));
            } else if (entryQueue.offer(request.caller(), entries.count(), take)) {
                notice(request, TimeUnit.MILLISECONDS.toNanos(expectedMs));
            } else {
                metrics.busy(Busy.PORT_QUEUE, entries.count());
                reply.accept(busy(entries.count()));
            }
        });
    }

    /** Returns false if the core has no time for it. */
    private boolean standBy(Request request, Digest auction, int owner, int entries, Runnable take) {
        return entryQueue.offer(
                request.caller(),
                entries,
                () -> backend.validator().standBy(auction, owner, entries, takes -> {
                    Incoming incoming = request.incoming();
                    incoming.execute(takes ? () -> notice(request, 0) : incoming::replyLazily);
                    if (takes) {
                        metrics.received(entries);
                        take.run();
                    }
                }));
    }

    void receipts(Request request) {
        Digest auction = request.auction();
        Duration wait = Duration.ofMillis(request.waitMs());
        slots(request, slots -> {
            requireCount(slots.size(), Limits.SLOTS, TOO_MANY_SLOTS);
            Runnable ask = () -> backend.validator()
                    .receipts(auction, slots, wait, sender(request, System.nanoTime(), 0), request::reply);
            if (!lookupQueue.offer(request.caller(), slots.size(), ask)) {
                metrics.overloaded(Overload.LOOKUP_QUEUE);
                request.reply(busy(slots.size()));
            }
        });
    }

    void fates(Request request) {
        slots(request, slots -> fates.answer(request, slots));
    }

    /** A core that is behind is so both when it takes the entries and when it gives their receipts. */
    private long expectedMs() {
        return TimeUnit.NANOSECONDS.toMillis(
                2 * entryQueue.behindNs() + backend.validator().receiptsTakeNs());
    }

    private void notice(Request request, long leastWaitNs) {
        request.incoming().notice(Wire.encode(backend.validator().outlook(leastWaitNs)));
    }

    private static Answers busy(int count) {
        return Answers.all(count, ClientRequest.refusal(Reason.BUSY));
    }

    private Sender sender(Request request, long arrivedNs, int keep) {
        return new Sender(
                request.caller().id(),
                !request.caller().isUnknown(),
                () -> request.incoming()
                        .execute(() -> notice(request, ClientRequest.toldOfNs(System.nanoTime() - arrivedNs))),
                System.nanoTime() - arrivedNs,
                keep);
    }

    private void answer(Request request, Entries entries, Answers answers, long arrivedNs) {
        metrics.answered(answers, System.nanoTime() - arrivedNs);
        for (int i = 0; i < entries.count() && !request.caller().hasHadReceipt(); i++) {
            if (answers.answers().get(i) instanceof Answers.Acknowledged) {
                request.caller().gotReceipt(entries.key(i));
            }
        }
        request.replyToBids(answers);
    }

    /** A body's size does not bound the count, since entries of an old layout are shorter. */
    private static void requireCount(int count, int most, String limit) {
        if (count == 0) {
            throw new Problem(Problem.Kind.MALFORMED, "the body is empty");
        } else if (count > most) {
            throw new Problem(Problem.Kind.TOO_LARGE, limit);
        }
    }

    private void slots(Request request, Consumer<List<Digest>> then) {
        slotBodies.read(request, body -> {
            if (body.length % Digest.SIZE != 0) {
                throw new Problem(Problem.Kind.MALFORMED, body.length + " bytes are not whole slots of " + Digest.SIZE);
            }
            then.accept(IntStream.range(0, body.length / Digest.SIZE)
                    .mapToObj(i -> Digest.read(body, i * Digest.SIZE))
                    .toList());
        });
    }
}
