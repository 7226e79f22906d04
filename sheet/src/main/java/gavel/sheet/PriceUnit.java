package gavel.sheet;

import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What a number of euros is taken for. Nothing is converted, so a file may state this unit, plain euros, or none. */
public enum PriceUnit {
    SUM("/lot", "a sum in euros. Only the price in a row with a quantity is for each MWh"),
    PER_MWH("/mw(h|[/·](h|hr|hour|60min))", "euros for each MWh: convert it, and state the unit as EUR/MWh");

    private static final Pattern STATED = Pattern.compile(Decimals.EUROS);

    private final Pattern spellings;
    private final String meaning;

    PriceUnit(String per, String meaning) {
        this.spellings = Pattern.compile("[^/]*(" + per + ")?");
        this.meaning = meaning;
    }

    /** A row has a quantity just if its lot is sold by the megawatt, or it is refused later. */
    public static PriceUnit of(boolean hasQuantity) {
        return hasQuantity ? PER_MWH : SUM;
    }

    /** Each mention of euros in these words, with what they are for. */
    static Stream<String> statedIn(String words) {
        return STATED.matcher(Texts.visible(words).toLowerCase(Locale.ROOT).replaceAll("[()]", ""))
                .results()
                .map(MatchResult::group);
    }

    /** Throws if this mention of euros is for anything else. */
    void check(String unit) {
        if (!isSpelt(unit)) {
            throw new IllegalArgumentException(
                    Texts.quote(unit) + " is stated for it, but it would count as " + meaning);
        }
    }

    static boolean isPlain(String unit) {
        return SUM.isSpelt(unit) && PER_MWH.isSpelt(unit);
    }

    private boolean isSpelt(String unit) {
        return spellings.matcher(unit.replace(" per ", "/").replace(" ", "")).matches();
    }
}
