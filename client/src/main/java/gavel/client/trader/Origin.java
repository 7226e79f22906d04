package gavel.client.trader;

import gavel.client.clock.Moment;
import gavel.client.legacy.Undated;
import gavel.wire.Added;
import java.util.Optional;

/**
 * An instruction's {@link Arrival}, as its folder keeps it. It is public only for its encoding.
 *
 * @param number empty in what releases before 7.0.0 stored
 * @param undated present only in what releases 4.0.0 to 5.0.0 stored without the validators' time
 */
public record Origin(Moment given, @Added Optional<Long> number, Optional<Undated> undated) {

    /** Of another folder's instruction. */
    static final Origin ELSEWHERE = new Origin(Moment.UNKNOWN);

    Origin(Moment given) {
        this(given, Optional.empty(), Optional.empty());
    }
}
