package gavel.sheet;

import gavel.protocol.Money;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** Tells a row of totals from a lot or an account that happens to have such a name. It sees a table's rows in order. */
final class Totals {
    private static final String WORD =
            "(total|totals|totale|totaal|sum|summe|zwischensumme|gesamt|gesamtsumme|gesamtergebnis)";

    private static final Pattern TOTAL = Pattern.compile("(?i)(grand |sub-?)?" + WORD + "([ :(].*)?");

    /** How a spreadsheet names the total of a group or a table, in words that may also end a name. */
    private static final Pattern OF_A_GROUP = Pattern.compile(
            "(?iu)(.* )?(" + WORD
                    + "|ergebnis|result|totalt|summa|yhteensä|i alt|suma|razem|celkem|somme|somma|som|soma|insgesamt)( (EUR|€))?:?");

    private static final Pattern SUBTOTAL = Pattern.compile("(?i)(grand total|sub-?total|zwischensumme)([ :(].*)?");

    /** By column, since the last row of totals. */
    private final Map<Integer, BigInteger> sums = new HashMap<>();

    /** Throws if the row, which has been read, adds up those above it or stands where a total would. */
    void check(String column, String name, Row row, boolean isLast) {
        Map<Integer, Money> amounts = row.amounts();
        boolean addsUp = amounts.entrySet().stream()
                .anyMatch(amount -> amount.getValue().cents() > 0
                        && cents(amount.getValue()).equals(sums.get(amount.getKey())));
        boolean couldAddUp = !sums.isEmpty() && !amounts.isEmpty();
        if ((couldAddUp && isSuspect(name, addsUp || isLast))
                || (addsUp && OF_A_GROUP.matcher(name).matches())) {
            sums.clear();
            throw refusal(column, name);
        }
        amounts.forEach((at, amount) -> sums.merge(at, cents(amount), BigInteger::add));
    }

    /** A plain "Total" needs more against it than its name, such as being last. */
    static boolean isSuspect(String name, boolean hasMoreAgainstIt) {
        return (hasMoreAgainstIt ? TOTAL : SUBTOTAL).matcher(name).matches();
    }

    static IllegalArgumentException refusal(String column, String name) {
        return new Row.Fault(
                column,
                Texts.quote(name)
                        + " looks like a row of totals: delete it, or make it the first row if that is a name");
    }

    private static BigInteger cents(Money amount) {
        return BigInteger.valueOf(amount.cents());
    }
}
