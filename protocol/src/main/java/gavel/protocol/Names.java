package gavel.protocol;

import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.regex.Pattern;

/** The rules for names. A lot's and a border's are free text. All others are plain, because they are put in paths and file names. */
public final class Names {
    private static final int MAX_BYTES = 64;
    private static final int SHOWN = 80;
    private static final Pattern PLAIN = Pattern.compile("[A-Za-z0-9._-]{1," + MAX_BYTES + "}");

    /** Nothing that steers a terminal, reorders a line or was lost in decoding, and only plain spaces between words. */
    private static final Pattern WORDS = Pattern.compile("[^\\p{C}\\p{Z}\\uFFFD]+( [^\\p{C}\\p{Z}\\uFFFD]+)*");

    private Names() {}

    /** Returns {@code name}, or throws a message that calls it the name of a {@code what}. */
    public static String check(String what, String name) {
        if (!PLAIN.matcher(name).matches()) {
            throw refusal(what, name, "is not 1 to " + MAX_BYTES + " letters, digits, '.', '_' or '-'");
        }
        return name;
    }

    /** The same for a lot. Whoever shows its name must escape it, and requests name a lot by its position. */
    public static String checkLot(String name) {
        return checkText("lot", name);
    }

    /** The same for anything else whose name is free text. */
    public static String checkText(String what, String name) {
        if (name.isEmpty() || name.getBytes(StandardCharsets.UTF_8).length > MAX_BYTES) {
            throw refusal(what, name, "is not 1 to " + MAX_BYTES + " bytes long in UTF-8");
        }
        if (!WORDS.matcher(name).matches()) {
            throw refusal(what, name, "has an invisible or damaged character, or a stray space");
        }
        if (!Normalizer.isNormalized(name, Normalizer.Form.NFC)) {
            throw refusal(what, name, "is not in Unicode's composed form, NFC");
        }
        return name;
    }

    private static IllegalArgumentException refusal(String what, String name, String why) {
        String shown = name.substring(0, Math.min(name.length(), SHOWN)).replaceAll("\\p{C}", "?");
        return new IllegalArgumentException("the " + what + " name \"" + shown + "\" " + why);
    }
}
