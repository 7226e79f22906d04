package gavel.client.trader;

import gavel.sheet.Texts;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A program that takes a reference for a number may save 17 as 17.0, or 0042 as 42. A repeat would then pass for a new bid. */
final class Respellings {
    private static final Pattern WHOLE_NUMBER = Pattern.compile("0*(\\d{1,15})([.,]0+)?");
    private static final int WIDEST = 12;

    private Respellings() {}

    /** The mistake of a row whose reference is new to its lot, which has had the same number in another form. */
    static Optional<String> mistake(View view, Wish wish) {
        Matcher number = WHOLE_NUMBER.matcher(wish.reference());
        if (!number.matches() || hasHad(view, wish.lot(), wish.reference())) {
            return Optional.empty();
        }
        return forms(number.group(1))
                .filter(form -> hasHad(view, wish.lot(), form))
                .findFirst()
                .map(form -> wish.mistake(
                        "reference",
                        "a bid on this lot was given as %s, and %s may be the same: write it as before, or give a new bid another number"
                                .formatted(Texts.quote(form), Texts.quote(wish.reference()))));
    }

    private static boolean hasHad(View view, String lot, String reference) {
        return view.references().bidsWith(lot, reference).findAny().isPresent();
    }

    /** Another folder's references are known only by their hashes, so each form has to be tried. */
    private static Stream<String> forms(String digits) {
        return Stream.concat(
                Stream.of("", ".0", ".00", ",0", ",00").map(digits::concat),
                IntStream.rangeClosed(1, WIDEST - digits.length()).mapToObj(zeros -> "0".repeat(zeros) + digits));
    }
}
