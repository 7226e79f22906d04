package gavel.client.trader;

import gavel.client.clock.Moment;
import gavel.client.legacy.Undated;
import java.util.Optional;

/**
 * When an instruction was given, by this machine's clocks. That orders the instructions of one machine. It is public only for its
 * encoding.
 *
 * @param undated present only in what releases 4.0.0 to 5.0.0 stored without the validators' time
 */
public record Origin(Moment given, Optional<Undated> undated) {

    /** Of another folder's instruction. */
    static final Origin ELSEWHERE = new Origin(Moment.UNKNOWN);

    Origin(Moment given) {
        this(given, Optional.empty());
    }
}
