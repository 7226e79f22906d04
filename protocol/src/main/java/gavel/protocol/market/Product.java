package gavel.protocol.market;

import gavel.protocol.Names;
import gavel.wire.Added;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * What a lot delivers. Only the quantity and the minutes enter any rule. The rest tells people and their systems what is sold.
 *
 * @param quantity the whole MW on offer. A lot that has one is divisible, and its prices are for each MWh
 * @param minutes the length of the delivery
 * @param deliveryStart a time with its offset, as the exchange wrote it: 2027-03-28T02:00+01:00
 * @param eic an Energy Identification Code
 * @param contract the type that a document offered it under, such as A07 for intraday
 */
public record Product(
        Optional<Integer> quantity,
        int minutes,
        Optional<String> deliveryStart,
        Optional<String> border,
        Optional<String> eic,
        @Added Optional<String> contract) {
    /** The most that a lot offers or a bid asks for. Sums over all of an auction's bids then stay far below 2^53. */
    public static final int MAX_MW = 1_000_000;

    /** A leap year. */
    public static final int MAX_MINUTES = 366 * 24 * 60;

    private static final Pattern TIME =
            Pattern.compile("\\d{4}-\\d\\d-\\d\\dT\\d\\d:\\d\\d(:\\d\\d)?(Z|[+-]\\d\\d:\\d\\d)");
    private static final Pattern CONTRACT = Pattern.compile("[A-Z][0-9]{2}");
    private static final Pattern EIC = Pattern.compile("[0-9A-Z-]{16}");

    public Product {
        if (quantity.filter(mw -> mw < 0 || mw > MAX_MW).isPresent()) {
            throw new IllegalArgumentException("a lot offers 0 to " + MAX_MW + " MW, not " + quantity.get());
        }
        if (minutes < 1 || minutes > MAX_MINUTES) {
            throw new IllegalArgumentException("a delivery lasts 1 to " + MAX_MINUTES + " minutes, not " + minutes);
        }
        if (!deliveryStart.map(Product::isTime).orElse(true)) {
            throw new IllegalArgumentException(
                    "a delivery's start is a time with its offset, such as 2027-03-01T13:00+01:00");
        }
        border.ifPresent(name -> Names.checkText("border", name));
        if (!eic.map(code -> EIC.matcher(code).matches()).orElse(true)) {
            throw new IllegalArgumentException("an EIC is 16 capital letters, digits or '-'");
        }
        contract.ifPresent(Product::checkContract);
    }

    public Product(
            Optional<Integer> quantity,
            int minutes,
            Optional<String> deliveryStart,
            Optional<String> border,
            Optional<String> eic) {
        this(quantity, minutes, deliveryStart, border, eic, Optional.empty());
    }

    /** Returns the code, or throws unless it has the form of a contract's type. */
    public static String checkContract(String code) {
        if (!CONTRACT.matcher(code).matches()) {
            throw new IllegalArgumentException("a contract's type is a code such as A01");
        }
        return code;
    }

    public static Product megawatts(int quantity, int minutes) {
        return new Product(Optional.of(quantity), minutes, Optional.empty(), Optional.empty(), Optional.empty());
    }

    public Product offering(int mw) {
        return new Product(Optional.of(mw), minutes, deliveryStart, border, eic, contract);
    }

    private static boolean isTime(String text) {
        try {
            var _ = OffsetDateTime.parse(text);
            return TIME.matcher(text).matches();
        } catch (DateTimeParseException e) {
            return false;
        }
    }
}
