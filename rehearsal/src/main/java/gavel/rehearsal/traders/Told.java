package gavel.rehearsal.traders;

import gavel.client.ClusterException;
import gavel.client.trader.NothingSent;
import gavel.protocol.lane.Rank;
import gavel.rehearsal.load.DayClock;
import gavel.rehearsal.record.HistoryRow;
import gavel.rehearsal.record.HistoryRow.Answer;
import gavel.wire.Digest;
import java.util.Optional;

/**
 * What a trader was told of one instruction.
 *
 * @param slot its entry's, or zero if it has none or the answer does not name it
 */
record Told(Answer answer, String reason, Digest slot, Optional<Rank> rank) {
    static final Told NOTHING = unconfirmed(Digest.ZERO);
    static final Told STOOD = new Told(Answer.ACKNOWLEDGED, HistoryRow.STOOD, Digest.ZERO, Optional.empty());

    /** For a mistake that the trader found, such as a lack of funds. */
    static final Told STOPPED = new Told(Answer.REFUSED, "stopped", Digest.ZERO, Optional.empty());

    static final Told NOT_SENT = new Told(Answer.REFUSED, "not_sent", Digest.ZERO, Optional.empty());

    static Told saved(Digest slot, Optional<Rank> rank) {
        return new Told(Answer.ACKNOWLEDGED, "", slot, rank);
    }

    static Told refused(Digest slot) {
        return new Told(Answer.REFUSED, "turned_away", slot, Optional.empty());
    }

    static Told unconfirmed(Digest slot) {
        return new Told(Answer.UNKNOWN, "", slot, Optional.empty());
    }

    /** Both kinds of failure promise that nothing was sent. Any other is passed on. */
    static Told of(Throwable failure) {
        return switch (failure) {
            case NothingSent _ -> STOPPED;
            case ClusterException _ -> NOT_SENT;
            default -> throw new IllegalStateException("a trader failed", failure);
        };
    }

    HistoryRow row(int row, long sentUs, long answeredUs, DayClock clock) {
        return new HistoryRow(
                row,
                slot,
                sentUs,
                answeredUs,
                answer,
                reason,
                rank.map(it -> clock.stampUs(it.stampNs())).orElse(0L),
                rank.map(Rank::toString).orElse(""));
    }
}
