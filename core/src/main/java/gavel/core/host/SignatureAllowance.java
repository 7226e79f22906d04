package gavel.core.host;

import gavel.core.message.BiddingMessage;
import gavel.core.message.CloseMessage;
import gavel.core.message.LaneMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * How many signatures each peer may have the core's thread check, in all auctions together. A good one takes about 7
 * microseconds there, and a forged one ten times as long. What is dropped is asked for or sent again.
 */
public final class SignatureAllowance {
    /** A forgery makes the whole of a batch of checks slow, so no more than these are checked together. */
    public static final int AT_ONCE = 256;

    /** Each has its own allowance, so that a large answer does not cost its sender's votes. */
    private enum Kind {
        TICKS(4_000),
        CERTIFICATES(4_000),
        QUESTIONS(1_500),
        CUTS(2_000),
        /** What this process sends to the peer when asked. */
        ANSWERS(4_000);

        final long signatureNs;

        Kind(int perSecond) {
            this.signatureNs = TimeUnit.SECONDS.toNanos(1) / perSecond;
        }
    }

    /** However little it names, it has this process sign its votes for a whole lane again. */
    private static final int LEAST_FOR_A_QUESTION = 16;

    /** So many of a cut's points take as long to look at as a signature. */
    private static final int POINTS_PER_SIGNATURE = 16;

    private record Account(int validator, Kind kind) {}

    /** When what each validator has sent of each kind will be within its rate. */
    private final Map<Account, Long> paidNs = new HashMap<>();

    /** Charges for the message, or says that it should be dropped. */
    public boolean spend(int validator, BiddingMessage message, long nowNs) {
        return switch (message) {
            case LaneMessage.Tick tick ->
                spend(
                        new Account(validator, Kind.TICKS),
                        nowNs,
                        tick.votes().size() + (tick.batch().isPresent() ? 1 : 0));
            case LaneMessage.Certified certified ->
                spend(
                        new Account(validator, Kind.CERTIFICATES),
                        nowNs,
                        certified.bundle().signatures());
            case LaneMessage.AskVotes ask ->
                spend(
                        new Account(validator, Kind.QUESTIONS),
                        nowNs,
                        Math.max(LEAST_FOR_A_QUESTION, ask.batches().size()));
            case CloseMessage.ProposeCut proposed ->
                spend(
                        new Account(validator, Kind.CUTS),
                        nowNs,
                        proposed.points() / POINTS_PER_SIGNATURE
                                + proposed.backed().stream()
                                        .mapToInt(it -> it.endorsements().size())
                                        .sum());
            default -> true;
        };
    }

    /** Whether the peer would take more certificates. It is stricter than the peer, so that no answer travels in vain. */
    public boolean mayAnswer(int validator, long nowNs) {
        return paidNs.getOrDefault(new Account(validator, Kind.ANSWERS), nowNs) - nowNs
                <= Timer.ALLOWANCE_AHEAD.ns() / 2;
    }

    public void answered(int validator, int signatures, long nowNs) {
        var _ = spend(new Account(validator, Kind.ANSWERS), nowNs, signatures);
    }

    /** For a peer that sent something which no honest one would. */
    public void forged(int validator, long nowNs) {
        for (Kind kind : Kind.values()) {
            paidNs.merge(
                    new Account(validator, kind),
                    nowNs + Timer.ALLOWANCE_AHEAD.ns() + Timer.AFTER_A_FORGERY.ns(),
                    SignatureAllowance::later);
        }
    }

    private boolean spend(Account account, long nowNs, int signatures) {
        long fromNs = later(paidNs.getOrDefault(account, nowNs), nowNs);
        if (fromNs - nowNs > Timer.ALLOWANCE_AHEAD.ns()) {
            return false;
        }
        paidNs.put(account, fromNs + signatures * account.kind().signatureNs);
        return true;
    }

    private static long later(long oneNs, long otherNs) {
        return oneNs - otherNs > 0 ? oneNs : otherNs;
    }
}
