package gavel.client.sheet;

import java.text.Normalizer;
import java.util.regex.Pattern;

/** Text on its way out of and into spreadsheets. */
public final class Texts {
    private static final Pattern BLANKS = Pattern.compile("[\\h\\v]+");
    private static final Pattern FORMULA = Pattern.compile("'*[=+\\-@＝＋－＠\\t\\r]");
    private static final int SHOWN = 40;

    private Texts() {}

    /** The same text however it was typed or saved: composed accents, and single plain spaces between words. */
    public static String clean(String text) {
        return Normalizer.normalize(BLANKS.matcher(text).replaceAll(" ").strip(), Normalizer.Form.NFC);
    }

    /** Puts an apostrophe before text that a spreadsheet would run as a formula. */
    static String defuse(String text) {
        return FORMULA.matcher(text).lookingAt() ? "'" + text : text;
    }

    /** Undoes {@link #defuse}, so that an export can be read again. */
    static String restore(String text) {
        return text.startsWith("'") && FORMULA.matcher(text).lookingAt() ? text.substring(1) : text;
    }

    /** For an error message. */
    public static String quote(String text) {
        return '"' + (text.length() > SHOWN ? text.substring(0, SHOWN) + "..." : text).replaceAll("\\p{C}", "?") + '"';
    }
}
