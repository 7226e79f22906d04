package gavel.client.trader;

import gavel.sheet.Mistakes;
import java.util.List;
import java.util.stream.Stream;

/** A request had mistakes, or slips without consent, so none of it was stored or sent. */
public final class NothingSent extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    static final String OVERTAKEN = " waited, or too shortly before to tell: give it again if you still mean it";

    private final transient List<String> mistakes;
    private final transient List<Slip> slips;

    NothingSent(List<String> mistakes, List<Slip> slips) {
        super(Mistakes.describe(
                "nothing was sent",
                Stream.concat(mistakes.stream(), slips.stream().map(Slip::message))
                        .toList()));
        this.mistakes = mistakes;
        this.slips = slips;
    }

    /** Takes the start of a sentence that goes on with "waited". */
    public static NothingSent overtaken(String start) {
        return new NothingSent(List.of(start + OVERTAKEN), List.of());
    }

    /** Whether the request was right, and stopped only for an instruction that may be later than itself. */
    public boolean isOvertaken() {
        return slips().isEmpty() && mistakes().stream().allMatch(mistake -> mistake.endsWith(OVERTAKEN));
    }

    /** No consent allows these. */
    public List<String> mistakes() {
        return mistakes;
    }

    /** Those that lacked consent. */
    public List<Slip> slips() {
        return slips;
    }
}
