package gavel.core.log;

import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.message.LogMessage;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.IntToLongFunction;

/**
 * Measures the round trip to every peer while results wait on the log. That shows who is dead, deaf or far behind
 * sooner than heartbeats do, and how long an honest leader needs for a block.
 */
final class PeerProbes {

    /** A round of probes costs as much as a block's votes, so machines that are slow to answer get fewer. */
    private static final int ROUND_TRIPS_PER_PERIOD = 3;

    private final Self self;

    /** For each validator from 0, how long its latest answer took, and since when it has owed another. */
    private final long[] roundTripsNs;

    private final OptionalLong[] owedSinceNs;
    private long resetNs;
    private long probedNs;
    private boolean syncing;

    PeerProbes(Self self) {
        this.self = self;
        this.roundTripsNs = new long[self.cluster().size()];
        this.owedSinceNs = new OptionalLong[self.cluster().size()];
        reset();
    }

    /** Forgets all answers, and counts nobody as late. */
    void reset() {
        Arrays.fill(roundTripsNs, 0);
        Arrays.fill(owedSinceNs, OptionalLong.empty());
        resetNs = nowNs();
        probedNs = resetNs - Timer.PROBE_PERIOD.ns();
    }

    /** Like a vote, a probe waits for the disk, so that a slow one here is not blamed on the leader. */
    void sendIfDue() {
        // One that is unanswered may be lost, so only answers can stretch the period far.
        long longestNs =
                Math.clamp(ROUND_TRIPS_PER_PERIOD * answeredNs(), Timer.LOG_RESEND.ns(), Timer.LONGEST_RETRY.ns());
        long periodNs = Math.clamp(ROUND_TRIPS_PER_PERIOD * roundTripNs(), Timer.PROBE_PERIOD.ns(), longestNs);
        if (!syncing && nowNs() - probedNs >= periodNs) {
            syncing = true;
            probedNs = nowNs();
            Arrays.setAll(owedSinceNs, at -> OptionalLong.of(owedSinceNs[at].orElse(probedNs)));
            LogMessage.Probe probe = new LogMessage.Probe(probedNs);
            self.store().afterSync(() -> {
                syncing = false;
                self.broadcast(probe);
            });
        }
    }

    /** An echo from before the last reset is invented, or from another boot's clock, and its round trip means nothing. */
    void onEcho(int sender, long sentNs) {
        if (owedSinceNs[sender - 1].isPresent() && sentNs - resetNs >= 0 && probedNs - sentNs >= 0) {
            roundTripsNs[sender - 1] = nowNs() - sentNs;
            owedSinceNs[sender - 1] = sentNs == probedNs ? OptionalLong.empty() : OptionalLong.of(probedNs);
        }
    }

    /** Whether this validator is far slower than a quorum. The slower they all are, the less another leader would help. */
    boolean isLate(int validator) {
        return delayNs(validator) >= Timer.PROBE_LATE.ns() + 2 * roundTripNs();
    }

    /** How long a quorum took to answer, or has so far left a probe unanswered. */
    long roundTripNs() {
        return ranked(this::delayNs, self.cluster().quorum() - 1);
    }

    /** How long the latest answers of 2q - n validators took at least. One of those is honest, so liars cannot raise it. */
    long answeredNs() {
        return ranked(
                validator -> roundTripsNs[validator - 1],
                self.cluster().size() - self.cluster().overlap());
    }

    private long ranked(IntToLongFunction ofValidator, int rank) {
        long[] all = new long[roundTripsNs.length];
        Arrays.setAll(all, at -> ofValidator.applyAsLong(at + 1));
        Arrays.sort(all);
        return all[rank];
    }

    private long delayNs(int validator) {
        long nowNs = nowNs();
        return Math.max(roundTripsNs[validator - 1], nowNs - owedSinceNs[validator - 1].orElse(nowNs));
    }

    private long nowNs() {
        return self.host().monotonicNs();
    }
}
