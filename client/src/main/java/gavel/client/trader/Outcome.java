package gavel.client.trader;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import gavel.protocol.api.AuctionInfo;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;

/**
 * What came of a request.
 *
 * @param auction where it went
 * @param rows one for each step of its plan
 * @param commit the slot whose one receipt proves a whole book. It is empty for other requests, and if the exchange has withdrawn every lot
 */
public record Outcome(AuctionInfo auction, List<Row> rows, Caveats caveats, Optional<Digest> commit) {
    public Outcome(AuctionInfo auction, List<Row> rows, Caveats caveats) {
        this(auction, rows, caveats, Optional.empty());
    }

    public enum Verdict {
        /** It has a receipt, and a quorum has since shown nothing that overrides it. */
        DONE,
        /** It is stored, and may or may not count. The same request is safe to give again. */
        UNCONFIRMED,
        /** It never counts in this listing. */
        REFUSED,
        /** A later instruction for the bid takes its place. */
        OVERRIDDEN,
        /** The listing was cancelled meanwhile, so it does not count. This folder's {@link Request.Again} takes it for its line's last word. */
        WAITING,
        /** See {@link Plan.Step#whyLeftOut}. */
        LEFT_OUT
    }

    /**
     * What came of one step.
     *
     * @param bid the one that it placed, asked for or withdrew. It is empty for a withdrawal that found none
     * @param why for people, unless it is done
     */
    public record Row(Plan.Step step, Verdict verdict, Optional<OwnBid> bid, Optional<String> why) {
        /** Whether it is not as the request asked. */
        @JsonIgnore
        public boolean isAmiss() {
            boolean isExcepted =
                    step.action() == Plan.Action.LEAVE_OUT && step.whyLeftOut().isEmpty();
            return verdict != Verdict.DONE && !isExcepted;
        }
    }

    /** What came of the request as a whole. */
    public enum Conclusion {
        /** What stands equals what was asked. Nothing else is a success. */
        CONFIRMED,
        /** That is not known. The same request is safe to give again. */
        UNCONFIRMED,
        /** It does not, or the trader has something to put right. The rows and the alerts say what. */
        NEEDS_ATTENTION
    }

    @JsonProperty
    public Conclusion conclusion() {
        if (caveats.doubt().isPresent() || rows.stream().anyMatch(row -> row.verdict() == Verdict.UNCONFIRMED)) {
            return Conclusion.UNCONFIRMED;
        }
        return caveats.alerts().isEmpty() && rows.stream().noneMatch(Row::isAmiss)
                ? Conclusion.CONFIRMED
                : Conclusion.NEEDS_ATTENTION;
    }

    public List<OwnBid> bids() {
        return rows.stream().flatMap(row -> row.bid().stream()).toList();
    }

    /** How many rows stood already. */
    public int repeats() {
        return (int) rows.stream()
                .map(row -> row.step().action())
                .filter(action -> action == Plan.Action.REPEAT)
                .count();
    }
}
