package gavel.sheet;

import gavel.protocol.Money;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.text.Normalizer;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Reads money and counts as people write them. Each amount stands alone: it is read once with a decimal point and once with a decimal
 * comma, and refused if both work and differ. No other row is taken as a hint, because a wrong guess costs a thousandfold.
 */
public final class Decimals {
    /** Euros, perhaps for each of something, which {@link PriceUnit} checks. Thousands, cents and other currencies would change what the numbers mean. */
    static final String EUROS = "(in )?(euros?|eur|€)(( ?/ ?| per )([0-9]* ?min|[\\p{L}·]+)){0,2}";

    private static final int MAX_LENGTH = 48;
    /** What most cells hold. It has one reading, and needs none of the slower patterns. */
    private static final Pattern BARE = Pattern.compile("[1-9][0-9]{0,11}([.,][0-9]{1,2})?");

    private static final Pattern BARE_COUNT = Pattern.compile("[1-9][0-9]{0,8}");

    private static final Pattern CURRENCY = Pattern.compile("(?i)^(€|EUR) ?| ?(€|EUR)$");
    private static final List<Pattern> READINGS = List.of(reading("\\.", ","), reading(",", "\\."));
    private static final Pattern PADDED = Pattern.compile("0[0-9]+");
    private static final Pattern FULL_WIDTH = Pattern.compile("[０-９．，]+");
    private static final Pattern EXPONENT = Pattern.compile("[0-9]([.,][0-9]+)?[eE][+-]?[0-9]{1,3}");

    /** From here on a spreadsheet shortens a number to an exponent by itself, and drops digits. */
    private static final BigDecimal SHORTENED = new BigDecimal("1e11");

    private static final BigDecimal MOST = BigDecimal.valueOf(Money.MAX_CENTS, 2);

    /**
     * A program that calculates in binary writes 8.96 as 8.959999999999999. Nobody types so many digits, so a value that
     * has them and lies this near to a whole cent is that cent.
     */
    private static final int NOISY_DIGITS = 12;

    private static final BigDecimal NOISE = new BigDecimal("1e-6");

    private Decimals() {}

    /** Throws an IllegalArgumentException that quotes the text and says what is wrong. */
    public static Money parse(String text) {
        if (BARE.matcher(text).matches()) {
            return exact(text, new BigDecimal(text.replace(',', '.')));
        }
        String plain = CURRENCY.matcher(narrow(text))
                .replaceFirst("")
                // A dash for the cents, as in 100,-
                .replaceFirst("(?<=[0-9][.,])[-–—]{1,2}$", "00");
        if (plain.length() > MAX_LENGTH) {
            throw refusal(text, "is too long for an amount");
        }
        if (plain.matches("[-−(].*[0-9].*")) {
            throw refusal(text, "is negative");
        }
        if (EXPONENT.matcher(plain).matches()) {
            BigDecimal value = new BigDecimal(plain.replace(',', '.'));
            if (value.compareTo(SHORTENED) >= 0) {
                throw refusal(text, "may have lost digits: write it in full");
            }
            return exact(text, value);
        }
        return exact(
                text,
                onlyReading(text, plain, most -> most.setScale(2) + " for thousands, or give at most two decimals")
                        .orElseThrow(() -> refusal(text, "is not an amount such as 1234.50")));
    }

    /** The same for a whole number from 1 to {@code most}, which may be followed by its unit. */
    public static int whole(String text, String unit, int most) {
        return whole(text, unit, 1, most);
    }

    static int whole(String text, String unit, int least, int most) {
        if (BARE_COUNT.matcher(text).matches() && Integer.parseInt(text) <= most) {
            return Integer.parseInt(text);
        }
        String plain = narrow(text);
        int unitAt = plain.length() - unit.length();
        if (plain.regionMatches(true, unitAt, unit, 0, unit.length())) {
            plain = plain.substring(0, unitAt).strip();
        }
        if (PADDED.matcher(plain).matches()) {
            throw refusal(
                    text,
                    "may be the cents of the amount before it: write it without the first zero, or put that amount in quotes");
        }
        BigDecimal value = Optional.of(plain)
                .filter(digits -> digits.length() <= MAX_LENGTH)
                .flatMap(digits -> onlyReading(
                        text, digits, larger -> larger.toPlainString() + " for thousands, or give no decimals"))
                .filter(number -> number.scale() <= 0)
                .orElseThrow(() -> notWhole(text, unit));
        if (value.compareTo(BigDecimal.valueOf(least)) < 0 || value.compareTo(BigDecimal.valueOf(most)) > 0) {
            throw refusal(text, "is not from " + least + " to " + most + " " + unit);
        }
        return value.intValueExact();
    }

    static IllegalArgumentException notWhole(String text, String unit) {
        return refusal(text, "is not a whole number of " + unit);
    }

    private static String narrow(String text) {
        return FULL_WIDTH
                .matcher(Texts.visible(text))
                .replaceAll(wide -> Normalizer.normalize(wide.group(), Normalizer.Form.NFKC));
    }

    /** @param remedy what to write instead, given the larger of two readings */
    private static Optional<BigDecimal> onlyReading(String text, String plain, Function<BigDecimal, String> remedy) {
        List<BigDecimal> readings = READINGS.stream()
                .flatMap(reading -> read(reading.matcher(plain)))
                .distinct()
                .sorted()
                .toList();
        if (readings.size() > 1) {
            throw refusal(text, "is ambiguous: write " + remedy.apply(readings.getLast()));
        }
        return readings.stream().findFirst();
    }

    static Money exact(String text, BigDecimal value) {
        if (value.signum() < 0) {
            throw refusal(text, "is negative");
        }
        if (value.compareTo(MOST) > 0) {
            throw refusal(text, "is above the limit of " + Money.MAX);
        }
        if (value.stripTrailingZeros().scale() > 2 && !isNoisy(value)) {
            throw refusal(text, "is not a whole number of cents");
        }
        return new Money(nearestCent(value).movePointRight(2).longValueExact());
    }

    private static boolean isNoisy(BigDecimal value) {
        return value.stripTrailingZeros().precision() >= NOISY_DIGITS
                && value.scale() <= MAX_LENGTH
                && value.subtract(nearestCent(value)).abs().compareTo(NOISE) < 0;
    }

    private static BigDecimal nearestCent(BigDecimal value) {
        return value.setScale(2, RoundingMode.HALF_EVEN);
    }

    private static Pattern reading(String point, String thousands) {
        return Pattern.compile(
                "\\+?(?<whole>[0-9]*|[1-9][0-9]{0,2}(?<mark>[%s '’])[0-9]{3}(\\k<mark>[0-9]{3})*)(%s(?<part>[0-9]+))?"
                        .formatted(thousands, point));
    }

    private static Stream<BigDecimal> read(Matcher amount) {
        if (!amount.matches() || (amount.group("whole").isEmpty() && amount.group("part") == null)) {
            return Stream.empty();
        }
        String whole = amount.group("whole").replaceAll("[^0-9]", "");
        return Stream.of(new BigDecimal(
                        whole + "." + Optional.ofNullable(amount.group("part")).orElse("0"))
                .stripTrailingZeros());
    }

    private static IllegalArgumentException refusal(String text, String why) {
        return new IllegalArgumentException(Texts.quote(text) + " " + why);
    }
}
