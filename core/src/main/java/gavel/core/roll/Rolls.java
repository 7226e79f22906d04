package gavel.core.roll;

import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.lane.Replica;
import gavel.core.log.ControlLog;
import gavel.core.message.RollMessage;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.roll.Asker;
import gavel.protocol.roll.Extract;
import gavel.protocol.roll.RollQuestion;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Gathers this process's askers into calls, at a pace that follows the demand, and answers its peers' calls. */
public final class Rolls {
    /** So many calls need not wait for their period, after a quiet spell. */
    private static final int BURST = 4;

    private static final int MOST_WAITING = 8 * RollMessage.MOST_ASKERS;

    /** So that a few accounts cannot fill the calls. */
    static final int MOST_FOR_A_KEY = 16;

    /** Pushes are so many times further apart while receipts are slow. */
    private static final int STRAINED = 2;

    /** Whom a call is for. Watchers are often bidding, and would cost those who wait a second round. */
    public enum Kind {
        /** Its salt shows that the roll is fresh. */
        QUESTION(Timer.ROLL_PERIOD.ns(), RollMessage.MOST_ASKERS / 2, 4),
        /** Only the signers' times show that. */
        PUSH(Timer.ROLL_PUSH_PERIOD.ns(), RollMessage.MOST_ASKERS, 2),
        /** The same for an extract that all get alike. It names no key, so a signer that is behind with the lanes can sign it. */
        SHARED(Timer.ROLL_PUSH_PERIOD.ns(), RollMessage.MOST_ASKERS, 1),
        /** A watch's first extract is as fresh as a question's, and like a push has an auction that has just been settled. */
        WATCH(Timer.ROLL_PERIOD.ns(), RollMessage.MOST_ASKERS, 1);

        private final long periodNs;
        private final int mostAskers;

        /** Together they are within what a signer keeps. */
        private final int mostUnderWay;

        Kind(long periodNs, int mostAskers, int mostUnderWay) {
            this.mostUnderWay = mostUnderWay;
            this.periodNs = periodNs;
            this.mostAskers = mostAskers;
        }
    }

    /** An asker's place in a certified roll. */
    public interface Proof {
        /**
         * For any thread but the core's, since it may read the disk.
         *
         * @param room is first told how many bytes the entries will take, and may throw
         */
        Extract extract(RollQuestion question, long serial, LongConsumer room);
    }

    private record Waiter(Asker asker, Consumer<Optional<Proof>> then) {}

    private final class Gathering {
        final Kind kind;
        final Deque<Waiter> accounts = new ArrayDeque<>();
        final Deque<Waiter> strangers = new ArrayDeque<>();
        final Map<Optional<VerifyingKey>, Integer> waitingByKey = new HashMap<>();
        long nextNs = self.host().monotonicNs();
        int underWay;
        boolean due;

        Gathering(Kind kind) {
            this.kind = kind;
        }
    }

    private final Self self;
    private final Ledger ledger;
    private final Clerk clerk;
    private final RollSigner signer;
    private final Map<Kind, Gathering> gatherings = new EnumMap<>(Kind.class);
    private final Map<Long, RollCaller> callers = new HashMap<>();

    /** The replicas are those of the auctions with lines that are in memory, the unsettled ones first. */
    public Rolls(Self self, ControlLog log, Supplier<List<Replica>> replicas) {
        this.self = self;
        this.ledger = log.ledger();
        this.clerk = new Clerk(self, ledger, replicas);
        this.signer = new RollSigner(self, log, clerk);
    }

    /**
     * Tells {@code then} the proof, or nothing if no quorum signs soon or too many wait. The caller must have checked that the asker
     * holds its key.
     */
    public void ask(Kind kind, Asker asker, Consumer<Optional<Proof>> then) {
        Gathering gathering = gatherings.computeIfAbsent(kind, Gathering::new);
        Deque<Waiter> queue =
                asker.key().flatMap(ledger::account).isPresent() ? gathering.accounts : gathering.strangers;
        if (!self.active()
                || !self.liveness().hasQuorum()
                || queue.size() >= MOST_WAITING
                || (asker.key().isPresent() && gathering.waitingByKey.getOrDefault(asker.key(), 0) >= MOST_FOR_A_KEY)) {
            then.accept(Optional.empty());
            return;
        }
        queue.add(new Waiter(asker, then));
        gathering.waitingByKey.merge(asker.key(), 1, Integer::sum);
        plan(gathering);
    }

    /** Has {@link #entriesOf} catch up with the lanes. */
    public void refresh() {
        clerk.advance();
    }

    /** It changes when a roll would show the key more entries. For any thread. */
    public long entriesOf(VerifyingKey key) {
        return clerk.entriesOf(key);
    }

    /** Only from this shard, once recovery has ended. */
    public void onMessage(int sender, RollMessage message) {
        switch (message) {
            case RollMessage.Call call -> signer.onCall(sender, call);
            case RollMessage.Recall recall -> signer.onRecall(sender, recall);
            case RollMessage.Signed signed ->
                Optional.ofNullable(callers.get(signed.number())).ifPresent(it -> it.onSigned(sender, signed));
        }
    }

    private void plan(Gathering gathering) {
        if (!gathering.due
                && gathering.underWay < gathering.kind.mostUnderWay
                && !(gathering.accounts.isEmpty() && gathering.strangers.isEmpty())) {
            gathering.due = true;
            long waitNs = Math.max(0, gathering.nextNs - self.host().monotonicNs());
            self.host().after(Duration.ofNanos(waitNs), () -> {
                gathering.due = false;
                call(gathering);
                plan(gathering);
            });
        }
    }

    private void call(Gathering gathering) {
        Kind kind = gathering.kind;
        // Every signer pays for each call. A bid that waits for one loses little beside its receipt's wait.
        long periodNs = kind == Kind.PUSH
                ? kind.periodNs * (self.strain().isHigh() ? STRAINED : 1)
                : Math.clamp(self.strain().receiptsTakeNs() / 2, kind.periodNs, Timer.ROLL_ROUND.ns());
        long nowNs = self.host().monotonicNs();
        gathering.nextNs = nowNs + Math.max(gathering.nextNs - nowNs, -BURST * kind.periodNs) + periodNs;

        List<Waiter> waiters = new ArrayList<>();
        for (Deque<Waiter> queue : List.of(gathering.accounts, gathering.strangers)) {
            while (!queue.isEmpty() && waiters.size() < kind.mostAskers) {
                waiters.add(queue.remove());
                gathering.waitingByKey.computeIfPresent(
                        waiters.getLast().asker().key(), (_, count) -> count > 1 ? count - 1 : null);
            }
        }

        // At random, so that an answer to an earlier boot does not pass for one to this.
        long number = self.host().random().nextLong();
        long oldestNs =
                kind == Kind.PUSH || kind == Kind.SHARED ? self.host().wallNs() - Timer.ROLL_LIFE.ns() : Long.MIN_VALUE;
        RollCaller caller = new RollCaller(
                self, clerk, number, waiters.stream().map(Waiter::asker).toList(), oldestNs, outcome -> {
                    callers.remove(number);
                    gathering.underWay--;
                    plan(gathering);
                    for (int i = 0; i < waiters.size(); i++) {
                        int place = i;
                        waiters.get(i).then().accept(outcome.map(it -> it.proof(place)));
                    }
                });
        callers.put(number, caller);
        gathering.underWay++;
        caller.start(kind == Kind.QUESTION || kind == Kind.SHARED);
    }
}
