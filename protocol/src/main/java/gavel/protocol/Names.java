package gavel.protocol;

import java.util.regex.Pattern;

/** The one rule for the names of clusters, validators, auctions, lots and accounts. */
public final class Names {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9._-]{1,64}");

    private Names() {}

    /** Returns {@code name}, or throws a message that calls it the name of a {@code what}. */
    public static String check(String what, String name) {
        if (!NAME.matcher(name).matches()) {
            String shown = name.substring(0, Math.min(name.length(), 80)).replaceAll("\\p{Cntrl}", "?");
            throw new IllegalArgumentException(
                    "the " + what + " name \"" + shown + "\" is not 1 to 64 letters, digits, '.', '_' or '-'");
        }
        return name;
    }
}
