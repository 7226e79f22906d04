package gavel.core.lane;

import gavel.core.host.Host;
import gavel.core.host.Self;
import gavel.core.host.SignatureAllowance;
import gavel.core.message.BiddingMessage;
import gavel.core.message.CloseMessage;
import gavel.core.message.LaneMessage;
import gavel.protocol.close.Cut;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** How much of this process's attention each peer has left in one auction in the current second. */
public final class Allowances {
    private static final long WINDOW_NS = TimeUnit.SECONDS.toNanos(1);

    private final Host host;
    private final SignatureAllowance signatures;
    private final int[] spent;
    private long windowStartNs;

    public Allowances(Self self) {
        this.host = self.host();
        this.signatures = self.signatures();
        this.spent = new int[self.cluster().size() + 1];
        this.windowStartNs = host.monotonicNs();
    }

    /** What a message takes to look at, in entries. */
    private static int cost(BiddingMessage message) {
        return switch (message) {
            case LaneMessage.Tick tick ->
                tick.batch().map(batch -> batch.entries().count()).orElse(0)
                        + tick.votes().size() * ShardLimits.MESSAGE_COST / 2
                        + tick.acks().map(acks -> acks.count()).orElse(0);
            case LaneMessage.AskVotes ask -> ask.batches().size() * ShardLimits.SIGNATURE_COST;
            case LaneMessage.AskAcks ask -> ask.batches().size() * ShardLimits.SIGNATURE_COST;
            case LaneMessage.AskCertificates ask -> ask.batches().size();
            case LaneMessage.Passed passed -> passed.entries().count() * ShardLimits.SIGNATURE_COST;
            case LaneMessage.Have have -> have.heights().size();
            case LaneMessage.TipsAre tips -> tips.heights().size();
            case LaneMessage.Vouch vouch -> vouch.heights().size();
            case LaneMessage.Certified certified -> certified.bundle().signatures() * ShardLimits.SIGNATURE_COST;
            case CloseMessage.Sealed sealed -> cost(sealed.report().claims());
            case CloseMessage.ProposeCut proposed -> Cut.MAX_LANES + proposed.points();
            case CloseMessage.AskBacks ask -> ask.statements().size() * ShardLimits.MESSAGE_COST;
            case CloseMessage.AskExcluded ask ->
                CloseMessage.AskExcluded.slots(ask.requests()) * ShardLimits.SIGNATURE_COST;
            case CloseMessage.Backs _, CloseMessage.Excluded _ -> ShardLimits.SIGNATURE_COST;
            case CloseMessage.Attested attested -> cost(attested.proof().cut());
            case LaneMessage.AskTips _,
                    LaneMessage.Queued _,
                    LaneMessage.Fetch _,
                    LaneMessage.Batches _,
                    CloseMessage.AttestCut _ -> 0;
        };
    }

    /** However small it is, it is compared with others that may be large. */
    private static int cost(Cut cut) {
        return Cut.MAX_LANES + cut.points().size();
    }

    /** Charges for a message, or says that it should be dropped. */
    public boolean spend(int validator, BiddingMessage message) {
        long nowNs = host.monotonicNs();
        return signatures.spend(validator, message, nowNs) && spend(validator, cost(message), nowNs);
    }

    /** The same for work that counts as this many entries. */
    public boolean spend(int validator, int entries) {
        return spend(validator, entries, host.monotonicNs());
    }

    private boolean spend(int validator, int entries, long nowNs) {
        if (nowNs - windowStartNs >= WINDOW_NS) {
            windowStartNs = host.monotonicNs();
            Arrays.fill(spent, 0);
        }
        if (spent[validator] >= ShardLimits.ENTRIES_PER_SECOND || entries > ShardLimits.ENTRIES_PER_SECOND) {
            return false;
        }
        spent[validator] += entries + ShardLimits.MESSAGE_COST;
        return true;
    }

    /** For a peer that sent something which no honest one would. */
    public void exhaust(int validator) {
        spent[validator] = ShardLimits.ENTRIES_PER_SECOND;
        signatures.forged(validator, host.monotonicNs());
    }
}
