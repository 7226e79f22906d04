package gavel.sheet;

import gavel.protocol.Names;
import java.text.Normalizer;
import java.util.regex.Pattern;

/** Text on its way out of and into spreadsheets. */
public final class Texts {
    private static final Pattern BLANKS = Pattern.compile("[\\h\\v]+");
    private static final Pattern GAP = Pattern.compile("\\p{Nd}\\p{Cf}*([\\t\\v]|[\\h\\v]{2,})\\p{Cf}*\\p{Nd}");
    private static final Pattern INVISIBLE = Pattern.compile("\\p{Cf}");

    /** A spreadsheet that expects semicolons starts a new cell after each one, wherever the commas are. */
    private static final String CELL_START = "(^|;)";

    private static final String FORMULA = "(?=['\" ]*[=+\\-@＝＋－＠\\t\\r])";
    private static final Pattern LIVE = Pattern.compile(CELL_START + FORMULA);
    private static final Pattern DEFUSED = Pattern.compile(CELL_START + "'" + FORMULA);

    /** The longest name of a lot or an account, since such names may differ only at their ends. */
    private static final int SHOWN = 64;

    private Texts() {}

    /** The same text however it was typed or saved: composed accents, and single plain spaces between words. */
    public static String clean(String text) {
        if (isPlain(text)) {
            return text;
        }
        return Normalizer.normalize(BLANKS.matcher(text).replaceAll(" ").strip(), Normalizer.Form.NFC);
    }

    /** A lot's name as it is listed, however it was typed or pasted. It throws if no lot can have that name. */
    public static String lot(String typed) {
        return Names.checkLot(visible(typed));
    }

    /** Throws if some of the text was lost in decoding, since it would then not match the same words typed elsewhere. */
    public static String whole(String text) {
        if (text.indexOf('\uFFFD') >= 0) {
            throw new IllegalArgumentException(quote(text) + " has a damaged character: give it in UTF-8");
        }
        return text;
    }

    /** Clean, and without the marks of direction and zero-width spaces that come along when text is copied. */
    public static String visible(String text) {
        return isPlain(text) ? text : clean(INVISIBLE.matcher(text).replaceAll(""));
    }

    /** Whether {@link #clean} would leave what looks like the space between thousands, where there was more. */
    static boolean hasGapBetweenDigits(String text) {
        return !isPlain(text) && GAP.matcher(text).find();
    }

    /** Puts an apostrophe before text that a spreadsheet would run as a formula. */
    static String defuse(String text) {
        return LIVE.matcher(text).replaceAll("$1'");
    }

    /** Undoes {@link #defuse}, so that an export can be read again. */
    static String restore(String text) {
        return text.indexOf('\'') < 0 ? text : DEFUSED.matcher(text).replaceAll("$1");
    }

    /** Most cells are one word of ASCII, and patterns are slow in a JVM that has just started. */
    private static boolean isPlain(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) <= ' ' || text.charAt(i) > '~') {
                return false;
            }
        }
        return true;
    }

    /** For an error message. */
    public static String quote(String text) {
        return '"' + (text.length() > SHOWN ? text.substring(0, SHOWN) + "..." : text).replaceAll("\\p{C}", "?") + '"';
    }
}
