package gavel.client.trader;

import gavel.protocol.Money;
import gavel.protocol.Names;
import gavel.sheet.PriceUnit;
import gavel.sheet.Row;
import gavel.sheet.Sheet;
import gavel.sheet.Texts;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A bid as the trader states it.
 *
 * @param amount on a divisible lot, the price for each MWh
 * @param quantity whole MW. A bid has one just if its lot is divisible
 * @param deposit empty for the lot's listed deposit, or else the account's flat one
 * @param reference the trader's own note, which never leaves its machine. It may be empty
 * @param line the line that it is to take. If it is empty, a divisible lot goes by the reference, and otherwise the lot's rows are numbered in order
 * @param row where it is in its file, for error messages
 * @param delivery by column, what a saved list says that the lot delivers. It must be so
 * @param slot a saved list's, or empty. It only keeps the bid's reference, whose text the list's machine may have lacked
 */
public record Wish(
        String lot,
        Money amount,
        Optional<Integer> quantity,
        Optional<Money> deposit,
        String reference,
        String line,
        Optional<Long> row,
        Map<String, String> delivery,
        String slot) {
    /** What a table of bids that Gavel wrote has besides. A file may keep these columns, whether or not it uses them. */
    static final List<String> LISTED = List.of(
            "amount",
            "quantity",
            "filled",
            "border",
            "eic",
            "delivery_start",
            "minutes",
            "deposit",
            "state",
            "stamp",
            "slot",
            "auction",
            "version");

    /** Every row is to be placed, so it takes none that a list of bids shows as ended. */
    public static final Sheet.Layout<Wish> FILE = new Sheet.Layout<>(
            List.of("lot", "amount"),
            List.of("quantity", "deposit", "reference", "line", "state", "slot"),
            LISTED,
            Wish::in);

    /** The same as a whole book, which may be empty. */
    public static final Sheet.Layout<Wish> BOOK =
            new Sheet.Layout<>(FILE.required(), FILE.optional(), LISTED, true, Wish::in);

    private static final Pattern LIVE = Pattern.compile(
            "(?i)(unconfirmed|acknowledged|waiting|revealed|won|lost|applied|unfunded|over_deposit|unopenable|bad_signature)(, .*)?");
    private static final int MAX_REFERENCE_LENGTH = 200;

    public Wish {
        Names.checkLot(lot);
        Ask.check(quantity);
        reference = Texts.clean(checked(reference));
        line = BidName.line(line);
        delivery = Map.copyOf(delivery);
    }

    public Wish(
            String lot,
            Money amount,
            Optional<Integer> quantity,
            Optional<Money> deposit,
            String reference,
            String line,
            Optional<Long> row) {
        this(lot, amount, quantity, deposit, reference, line, row, Map.of(), "");
    }

    public Wish(String lot, Money amount, Optional<Money> deposit, String reference, Optional<Long> row) {
        this(lot, amount, deposit, reference, "", row);
    }

    public Wish(String lot, Money amount, Optional<Money> deposit, String reference, String line, Optional<Long> row) {
        this(lot, amount, Optional.empty(), deposit, reference, line, row);
    }

    public static Wish of(String lot, Money amount, Optional<Money> deposit, String reference) {
        return new Wish(Texts.lot(lot), amount, deposit, Texts.clean(reference), "", Optional.empty());
    }

    public Wish onLine(String number) {
        return new Wish(lot, amount, quantity, deposit, reference, number, row, delivery, slot);
    }

    public Wish withQuantity(int megawatts) {
        return new Wish(lot, amount, Optional.of(megawatts), deposit, reference, line, row, delivery, slot);
    }

    Ask ask() {
        return new Ask(amount, quantity);
    }

    /** Says where a mistake in this bid is. */
    public String mistake(String column, String problem) {
        return row.map(number -> "row " + number + ", column " + column).orElse("lot " + lot) + ": " + problem;
    }

    @Override
    public String toString() {
        return "a bid on " + lot;
    }

    static Money amountIn(Row row) {
        return row.money("amount", PriceUnit.of(row.isFilled("quantity")));
    }

    private static Wish in(Row row) {
        var _ = row.note("state", Wish::unended);
        return new Wish(
                row.lot("lot"),
                amountIn(row),
                row.optionalMegawatts("quantity"),
                row.deposit(),
                row.note("reference", text -> checked(Texts.whole(text))).orElse(""),
                row.text("line", BidName::line).orElse(""),
                Optional.of(row.number()),
                StatedDelivery.in(row),
                row.text("slot", BidName::slotStart).orElse(""));
    }

    private static String checked(String reference) {
        if (reference.length() > MAX_REFERENCE_LENGTH || reference.chars().anyMatch(Character::isISOControl)) {
            throw new IllegalArgumentException("a reference has at most %d characters and no control codes, unlike %s"
                    .formatted(MAX_REFERENCE_LENGTH, Texts.quote(reference)));
        }
        return reference;
    }

    private static String unended(String state) {
        if (!LIVE.matcher(state).matches()) {
            throw new IllegalArgumentException("this bid is listed as " + Texts.quote(state)
                    + ", and this would place it: delete the row, or empty this cell");
        }
        return state;
    }
}
