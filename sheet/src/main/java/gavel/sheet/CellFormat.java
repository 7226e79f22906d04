package gavel.sheet;

import gavel.protocol.Money;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How a spreadsheet shows a stored number. People go by what it shows, so a number is read as shown or refused.
 *
 * @param looks one for each part of the code that a positive number may be shown by
 * @param before the words that it shows before a text
 */
record CellFormat(String code, List<Look> looks, String before, String after) {
    private static final String LITERAL = "\"(?<quoted>[^\"]*)\"|\\\\(?<escaped>.)|\\[\\$(?<sign>[^]-]*)[^]]*]";
    private static final String UNSEEN = "\\[[^]]*]|[_*].";
    private static final Pattern TOKEN = Pattern.compile(LITERAL + "|" + UNSEEN
            + "|(?<general>(?i:General|Standard)|@)|(?<digit>(?i:E[+-]|[0#?.,;dmyhs]))|(?<bare>.)");
    private static final Pattern CONDITION = Pattern.compile("\\[[<>=]");
    private static final Pattern DATE_PART = Pattern.compile("(?i)[dmyhs]");
    private static final Pattern FIXED = Pattern.compile("(?=.*[0#?])([0#?,]*[0#?])?(\\.[0#?]*)?");
    private static final Pattern EXPONENT = Pattern.compile("(?i)[0#?]+(\\.[0#?]*)?E[+-][0#?]+");
    private static final Pattern EUROS = Pattern.compile("(" + Decimals.EUROS + ")?");
    private static final String ALL_DIGITS = "0." + "#".repeat(40);

    static final CellFormat GENERAL = of("General");

    /** The places of the digits, and the words around them. */
    record Look(String digits, String words) {}

    static CellFormat of(String code) {
        StringBuilder digits = new StringBuilder();
        StringBuilder words = new StringBuilder();
        int textAt = -1;
        for (MatchResult token :
                TOKEN.matcher(code.isEmpty() ? "General" : code).results().toList()) {
            String digit = token.group("general") != null ? ALL_DIGITS : token.group("digit");
            digits.append(Objects.toString(digit, ""));
            words.append(";".equals(digit) ? "\0" : "");
            textAt = token.group().equals("@") ? words.length() : textAt;
            for (String group : List.of("quoted", "escaped", "sign", "bare")) {
                words.append(Objects.toString(token.group(group), ""));
            }
        }
        String[] places = digits.toString().split(";", -1);
        String[] around = words.toString().split("\0", -1);
        // Without conditions the other parts are for negative numbers, zero and text.
        int parts = CONDITION.matcher(code).find() ? Math.min(places.length, 3) : 1;
        return new CellFormat(
                code,
                IntStream.range(0, parts)
                        .mapToObj(i -> new Look(places[i], Texts.visible(around[i])))
                        .toList(),
                textAt < 0 ? "" : words.substring(words.lastIndexOf("\0", textAt - 1) + 1, textAt),
                textAt < 0 ? "" : words.substring(textAt).split("\0", -1)[0]);
    }

    /** A cell that may be shown by any of these must fit them all. */
    CellFormat or(List<CellFormat> others) {
        CellFormat all = this;
        for (CellFormat other : others) {
            all = new CellFormat(
                    all.code + " or " + other.code,
                    Stream.concat(all.looks.stream(), other.looks.stream())
                            .distinct()
                            .toList(),
                    all.before + other.before,
                    all.after + other.after);
        }
        return all;
    }

    String shown(String text) {
        return text.isEmpty() ? text : before + text + after;
    }

    /** A spreadsheet that uses decimal commas turns a typed 12.05 into the twelfth of May, stored as about 46000. */
    boolean isDate() {
        return looks.stream().anyMatch(look -> DATE_PART.matcher(look.digits()).find());
    }

    /** Throws unless the cell shows the day just so. Most formats of dates depend on the reader's locale. */
    String day(String iso) {
        if (!code.matches("(?i)yyyy\\\\?-mm\\\\?-dd(;@)?") || iso.contains(":")) {
            throw refusal(iso, "as it is stored", "text, and type it again");
        }
        return iso;
    }

    /** Throws unless the cell shows this very amount, in euros and for nothing but {@code taken}. */
    Money amount(String stored, PriceUnit taken) {
        for (Look look : looks) {
            String unit = look.words()
                    .toLowerCase(Locale.ROOT)
                    .replaceAll("[()+'’]", "")
                    .strip();
            // A dash may stand for the cents.
            unit = look.digits().endsWith(".") || unit.matches("[.,].*")
                    ? unit.replaceFirst("^[.,]?[-–—]{1,2} ?", "")
                    : unit;
            if (!EUROS.matcher(unit).matches() || !(isFixed(look) || isExponent(look))) {
                throw refusal(stored, "as an amount in euros", "a number with two decimals");
            }
            taken.check(unit);
        }
        Money amount = Decimals.exact(stored, new BigDecimal(stored));
        BigDecimal value = new BigDecimal(amount.toString()).stripTrailingZeros();
        if (looks.stream().anyMatch(look -> decimals(look) < (isFixed(look) ? value.scale() : value.precision() - 1))) {
            throw refusal(stored, "with all its digits", "a number with two decimals");
        }
        return amount;
    }

    /** The digits of a whole number. Throws unless the cell shows it unscaled, and in no other unit. */
    String count(String stored, String unit) {
        if (!looks.stream()
                .allMatch(look ->
                        isFixed(look) && (look.words().isEmpty() || look.words().equalsIgnoreCase(unit)))) {
            throw refusal(stored, "in " + unit, "a plain number");
        }
        BigDecimal value = new BigDecimal(stored).stripTrailingZeros();
        if (value.scale() > 0) {
            throw Decimals.notWhole(stored, unit);
        }
        return value.scale() < -Integer.SIZE ? stored : value.toPlainString();
    }

    /** The digits with the zeros that the cell shows around them. Throws if it shows anything else. */
    String name(String stored) {
        if (equals(GENERAL)) {
            return stored;
        }
        Look look = looks.getFirst();
        String[] places = (look.digits() + ".").split("\\.", -1);
        String[] digits = (stored + ".").split("\\.", -1);
        String whole = "0".repeat(missingZeros(places[0], digits[0])) + digits[0];
        if (looks.size() > 1
                || !isFixed(look)
                || !look.words().isEmpty()
                || !stored.matches("[0-9.]+")
                || decimals(look) < digits[1].length()
                || (places[0].contains(",") && whole.length() > 3)) {
            throw refusal(stored, "as it is stored", "text, and type it again");
        }
        String part = digits[1] + "0".repeat(missingZeros(places[1], digits[1]));
        return part.isEmpty() ? whole : whole + "." + part;
    }

    private static int missingZeros(String places, String digits) {
        return Math.max(0, places.replaceAll("[^0]", "").length() - digits.length());
    }

    /** A comma after the last place would divide by a thousand. */
    private static boolean isFixed(Look look) {
        return FIXED.matcher(look.digits()).matches();
    }

    private static boolean isExponent(Look look) {
        return EXPONENT.matcher(look.digits()).matches();
    }

    private static int decimals(Look look) {
        return look.digits().replaceAll("(?i)^[^.]*\\.?|E.*", "").length();
    }

    private IllegalArgumentException refusal(String stored, String how, String remedy) {
        return new IllegalArgumentException("the cell holds %s, which its format %s does not show %s: format it as %s"
                .formatted(Texts.quote(stored), Texts.quote(code), how, remedy));
    }
}
