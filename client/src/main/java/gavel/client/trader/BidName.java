package gavel.client.trader;

import gavel.protocol.Money;
import gavel.protocol.bid.Line;
import gavel.sheet.Row;
import gavel.sheet.Sheet;
import gavel.sheet.Texts;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Says which bid is to be changed. The bid must fit every part that is not empty.
 *
 * @param which its lot or its reference. Beside a lot it is the slot in a saved list, which names no bid
 * @param row where it is in its file, for error messages
 * @param amount what the bid asks for, or did when it was withdrawn. It picks no bid, but stops a withdrawal that finds another
 * @param quantity likewise
 * @param unreferenced whether its reference is left empty, so that it means a bid with none, if the lot has had one
 */
public record BidName(
        String which,
        String lot,
        String reference,
        String line,
        Optional<Long> row,
        Optional<Money> amount,
        Optional<Integer> quantity,
        boolean unreferenced) {
    /** A file of bids to withdraw. */
    public static final Sheet.Layout<BidName> FILE = new Sheet.Layout<>(
            List.of("lot"),
            List.of("reference", "slot", "line", "amount", "quantity"),
            Wish.LISTED,
            BidName::withdrawnIn);

    static final Pattern SLOT_START = Pattern.compile("[0-9a-f]{6,64}");

    public BidName {
        reference = Texts.clean(reference);
        line = line(line);
    }

    public BidName(String which, String lot, String reference, String line, Optional<Long> row) {
        this(which, lot, reference, line, row, Optional.empty(), Optional.empty(), false);
    }

    public static BidName of(String which) {
        return new BidName(Texts.clean(which), "", "", "", Optional.empty());
    }

    public static BidName of(String lot, String reference) {
        return new BidName("", Texts.lot(lot), reference, "", Optional.empty());
    }

    public static BidName onLine(String lot, String line) {
        return new BidName("", Texts.lot(lot), "", line, Optional.empty());
    }

    private static BidName withdrawnIn(Row row) {
        return in(row).asking(
                        Optional.of(row).filter(_ -> row.isFilled("amount")).map(Wish::amountIn),
                        row.optionalMegawatts("quantity"));
    }

    public BidName asking(Optional<Money> price, Optional<Integer> megawatts) {
        return new BidName(which, lot, reference, line, row, price, megawatts, unreferenced);
    }

    boolean describes(Ask ask) {
        return amount.stream().allMatch(ask.price()::equals) && (quantity.isEmpty() || quantity.equals(ask.quantity()));
    }

    static BidName in(Row row) {
        Optional<String> reference = row.note("reference", text -> text);
        return new BidName(
                row.text("slot", BidName::slotStart).orElse(""),
                row.lot("lot"),
                reference.orElse(""),
                row.text("line", BidName::line).orElse(""),
                Optional.of(row.number()),
                Optional.empty(),
                Optional.empty(),
                row.hasColumn("reference") && reference.isEmpty());
    }

    @Override
    public String toString() {
        return "the bid with " + describe();
    }

    /** With its word read as a lot or as a reference, and without a slot that it does not need. */
    BidName spelledOut(Predicate<String> isLot) {
        if (lot.isEmpty() && isLot.test(which)) {
            return new BidName("", which, reference, line, row, amount, quantity, unreferenced);
        } else if (lot.isEmpty() && reference.isEmpty()) {
            return new BidName("", "", which, line, row, amount, quantity, unreferenced);
        }
        return reference.isEmpty() && line.isEmpty()
                ? this
                : new BidName("", lot, reference, line, row, amount, quantity, unreferenced);
    }

    /** Whether it says where, and nothing of the bid that is there. */
    boolean isOnlyPlace() {
        return which.isEmpty() && reference.isEmpty() && !asks() && !(unreferenced && line.isEmpty());
    }

    boolean asks() {
        return amount.isPresent() || quantity.isPresent();
    }

    /** Says where a mistake about this bid is. */
    String mistake(String problem) {
        return row.map(number -> "row " + number + ": ").orElse("") + problem;
    }

    String ambiguity(int bids) {
        return "%d bids have %s: name one by its lot and its line or reference".formatted(bids, describe());
    }

    /** As it follows "no bid has". */
    String describe() {
        if (lot.isEmpty()) {
            return "the lot or reference " + Texts.quote(which.isEmpty() ? reference : which);
        }
        return "the lot " + Texts.quote(lot)
                + (reference.isEmpty() ? "" : " and the reference " + Texts.quote(reference))
                + (line.isEmpty() ? "" : " and the line " + line);
    }

    /** Throws unless the text is a line or empty. */
    static String line(String text) {
        return text.isEmpty() ? "" : Line.parse(text).toString();
    }

    static String slotStart(String text) {
        String digits = text.toLowerCase(Locale.ROOT);
        if (!SLOT_START.matcher(digits).matches()) {
            throw new IllegalArgumentException(Texts.quote(text) + " is not the first 6 or more digits of a slot");
        }
        return digits;
    }
}
