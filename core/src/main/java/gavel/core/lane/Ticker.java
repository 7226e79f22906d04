package gavel.core.lane;

import gavel.core.host.Self;
import gavel.core.host.Threshold;
import gavel.core.host.Timer;
import gavel.core.message.Message;
import java.time.Duration;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * Says when this process ticks. The network sets the pace and no clock does: a tick begins when a quorum's present
 * ticks have arrived, so each carries the answers to the one before. With nothing to do there are none. Only speed
 * depends on it.
 *
 * <p>A tick is {@code IDLE}, then {@code GATHERING} for a moment in which the slowest peers' ticks arrive, and then
 * {@code SYNCING} until its message has left.
 */
public final class Ticker {
    /** What a tick does. */
    public interface Steps {
        /** Does what it can while the tick gathers. */
        void prepare();

        /** Calls {@link Ticker#finish} when it is over, which may be at once. */
        void tick(long number);
    }

    private enum State {
        IDLE,
        GATHERING,
        SYNCING
    }

    /** Signing is about a thirtieth of what a tick costs whatever it carries, so ticks take a third of a machine. */
    private static final int SPACING_PER_SIGNING_TIME = 96;

    /** The core wakes so many ticks before a quorum's, to deal with those that have come while nothing waits for it. */
    private static final int WAKE_AHEAD = 3;

    private final Self self;
    private final Steps steps;

    /** Each validator's latest tick, this one's included. */
    private final long[] numbers;

    private final Laggards laggards;
    private final Holdup holdup;
    private final RunningMedian signingNs = new RunningMedian();
    private State state = State.IDLE;

    /** The last that a quorum had sent, when the latest tick began here. */
    private long quorumsNumber;

    private boolean wanted;
    private long beganNs;
    private long spokeNs;
    private long alarmNs;
    private boolean alarmSet;

    public Ticker(Self self, Steps steps) {
        this.self = self;
        this.steps = steps;
        this.numbers = new long[self.cluster().size()];
        this.spokeNs = self.host().monotonicNs() - 2 * Timer.LONGEST_TICK_SPACING.ns();
        this.beganNs = spokeNs;
        this.laggards = new Laggards(numbers.length, self.validator(), spokeNs);
        this.holdup = new Holdup(numbers.length, self.cluster().quorum(), self.validator(), spokeNs);
    }

    /** A peer's tick has arrived. Its latest number counts and not its highest, since it may have started again. */
    public void heard(int validator, long number) {
        numbers[validator - 1] = Math.clamp(number, 0, Long.MAX_VALUE / 2);
        laggards.heard(validator, self.host().monotonicNs());
        wanted = true;
        advance();
    }

    /** There may be something to say. */
    public void wake() {
        if (!wanted) {
            wanted = true;
            advance();
        }
    }

    /** Whether a validator has yet to send the tick before the last one that a quorum has sent. A mere straggler has sent that. */
    public boolean lags(int validator) {
        return numbers[validator - 1] < quorumsNumber - 1;
    }

    public boolean isIdle() {
        return state == State.IDLE;
    }

    /** Ends the tick. {@code sent} is its number, if it had anything to say. */
    public void finish(OptionalLong sent) {
        sent.ifPresent(number -> {
            numbers[self.validator() - 1] = number;
            spokeNs = beganNs;
        });
        state = State.IDLE;
        advance();
    }

    /** How long one tick's signatures took to make. It tells how quick this machine is. */
    public void signingTook(long ns) {
        signingNs.add(ns);
    }

    /** Looks whether the next step is due. */
    private void advance() {
        long nowNs = self.host().monotonicNs();
        holdup.look(numbers, nowNs);
        if (state == State.IDLE && wanted) {
            // A peer that wakes only this process must not leave it waiting for a quorum that has nothing to say.
            long restNs = spacingNs() + (nextNumber() > ownNumber() ? 0 : patienceNs());
            if (isDue(spokeNs + restNs, nowNs) && isDue(beganNs + ms(Threshold.TICK_GATHERING_MS), nowNs)) {
                state = State.GATHERING;
                beganNs = nowNs;
                steps.prepare();
            }
        }
        if (state == State.GATHERING
                && (unheard() == 0
                        || isDue(
                                beganNs + ms(Threshold.TICK_GATHERING_MS),
                                self.host().monotonicNs()))) {
            state = State.SYNCING;
            // After the events that are waiting, since ticks that came during the preparation are among them.
            self.host().after(Duration.ZERO, () -> {
                wanted = false;
                long number = nextNumber();
                quorumsNumber = number - 1;
                self.strain()
                        .reportLaggards(laggards.judge(
                                numbers,
                                Math.clamp(ownNumber(), quorumsNumber, number),
                                self.host().monotonicNs()));
                self.strain().reportHoldup(holdup.judge()).forEach(slow -> self.send(slow, new Message.Lagging()));
                steps.tick(number);
            });
        }
        // Acks come with ticks, and so does all else that is urgent. Nothing can go on until enough have come.
        long leftNs = spokeNs + spacingNs() + patienceNs() - nowNs;
        int arrivals = switch (state) {
            case IDLE -> shortOfQuorum() - (shortOfQuorum() > 2 * WAKE_AHEAD ? WAKE_AHEAD : 0);
            case GATHERING -> unheard();
            case SYNCING -> numbers.length;
        };
        self.host().doze(arrivals, Duration.ofNanos(leftNs));
    }

    private long ownNumber() {
        return numbers[self.validator() - 1];
    }

    /**
     * One past what a quorum has reached. It skips ahead only to what 2q - n have, so liars cannot run away with it. It
     * falls back if they have started again. */
    private long nextNumber() {
        long[] sorted = numbers.clone();
        Arrays.sort(sorted);
        return Math.max(
                sorted[sorted.length - self.cluster().quorum()] + 1,
                sorted[sorted.length - self.cluster().overlap()]);
    }

    /** How many more validators must reach this process's number before it can go past it. */
    private int shortOfQuorum() {
        int reached = 0;
        for (long number : numbers) {
            reached += number >= ownNumber() ? 1 : 0;
        }
        return self.cluster().quorum() - reached;
    }

    /** How many of the voting validators have not reached it. */
    private int unheard() {
        int unheard = 0;
        for (int validator = 1; validator <= numbers.length; validator++) {
            unheard += numbers[validator - 1] < ownNumber() && self.liveness().voting(validator) ? 1 : 0;
        }
        return unheard;
    }

    /** A slow voter pays more for each tick than for its entries, so it is sent fewer and fuller ones. */
    private long patienceNs() {
        return ms(Threshold.TICK_PATIENCE_MS) * (self.strain().isHeldUp() ? 2 : 1);
    }

    private long spacingNs() {
        long affordableNs =
                signingNs.value() * SPACING_PER_SIGNING_TIME / self.host().workers();
        return Math.max(ms(Threshold.TICK_SPACING_MS), Math.min(affordableNs, Timer.LONGEST_TICK_SPACING.ns()));
    }

    /** If it is not, this is called again then. */
    private boolean isDue(long dueNs, long nowNs) {
        if (dueNs - nowNs <= 0) {
            return true;
        }
        if (!alarmSet || dueNs - alarmNs < 0) {
            alarmSet = true;
            alarmNs = dueNs;
            self.host().after(Duration.ofNanos(dueNs - nowNs), () -> {
                alarmSet &= alarmNs != dueNs;
                advance();
            });
        }
        return false;
    }

    private long ms(Threshold threshold) {
        return Duration.ofMillis(self.host().threshold(threshold)).toNanos();
    }
}
