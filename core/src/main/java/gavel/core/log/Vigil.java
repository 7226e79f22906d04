package gavel.core.log;

import gavel.core.Peer;
import gavel.core.Self;
import gavel.core.message.LogMessage;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Stage;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Times the leader's answers in the last seconds before a close, so that one who is dead, deaf or far behind is
 * replaced before the cut needs it. Heartbeats take longer to miss, and a leader with a long queue still sends them.
 */
final class Vigil {
    private static final long BEFORE_CLOSE_NS = Duration.ofSeconds(5).toNanos();

    /** Long enough to notice a death at the close, and short, so that a busy shard is soon left to finish its block. */
    private static final long AFTER_CLOSE_NS = Duration.ofMillis(500).toNanos();

    private static final long PROMPT_NS = Duration.ofMillis(250).toNanos();

    private final Self self;
    private final Ledger ledger;

    /** For each validator, when the latest probe that it has answered was sent. */
    private final long[] answeredNs;

    Vigil(Self self, Ledger ledger) {
        this.self = self;
        this.ledger = ledger;
        this.answeredNs = new long[self.cluster().size() + 1];
        Arrays.fill(answeredNs, self.host().monotonicNs() - PROMPT_NS);
    }

    /** Near a close, probes the leader, or everyone if it is not prompt. */
    void tick(int leader) {
        if (!isCloseNear()) {
            return;
        }
        self.host()
                .send(
                        isPrompt(leader) ? List.of(new Peer(leader, 0)) : self.shardPeers(),
                        new LogMessage.Probe(self.host().monotonicNs()));
    }

    void onEcho(int sender, long sentNs) {
        if (sentNs - answeredNs[sender] > 0 && self.host().monotonicNs() - sentNs >= 0) {
            answeredNs[sender] = sentNs;
        }
    }

    /** Whether a quorum answers promptly and this validator does not. If all are slow, no other leader would help. */
    boolean isLate(int validator) {
        return !isPrompt(validator)
                && IntStream.rangeClosed(1, self.cluster().size())
                                .filter(this::isPrompt)
                                .count()
                        >= self.cluster().quorum();
    }

    private boolean isPrompt(int validator) {
        return self.host().monotonicNs() - answeredNs[validator] < PROMPT_NS;
    }

    private boolean isCloseNear() {
        long nowNs = self.host().wallNs();
        return ledger.unsettled().stream()
                .filter(auction -> auction.stage() == Stage.OPEN)
                .mapToLong(auction -> auction.listing().closeNs() - nowNs)
                .anyMatch(leftNs -> leftNs < BEFORE_CLOSE_NS && leftNs > -AFTER_CLOSE_NS);
    }
}
