package gavel.client.trader;

import gavel.sheet.Mistakes;
import java.util.List;
import java.util.stream.Stream;

/** A request had mistakes, or slips without consent, so none of it was stored or sent. */
public final class NothingSent extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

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

    /** No consent allows these. */
    public List<String> mistakes() {
        return mistakes;
    }

    /** Those that lacked consent. */
    public List<Slip> slips() {
        return slips;
    }
}
