package gavel.client.trader;

import gavel.client.sheet.Sheet;
import gavel.client.sheet.Texts;
import gavel.protocol.Money;
import gavel.protocol.Names;
import java.util.List;
import java.util.Optional;

/**
 * A bid as the trader states it.
 *
 * @param deposit empty for the lot's listed deposit, or else the account's flat one
 * @param reference the trader's own note, which never leaves its machine. It may be empty
 * @param line the number of the line that it is to take. If it is empty, the library chooses
 * @param row where it is in its file, for error messages
 */
public record Wish(
        String lot, Money amount, Optional<Money> deposit, String reference, String line, Optional<Long> row) {
    /** What a table of bids that Gavel wrote has besides. A file may keep these columns, whether or not it uses them. */
    static final List<String> LISTED = List.of("amount", "deposit", "state", "stamp", "slot", "auction", "version");

    public static final Sheet.Layout<Wish> FILE = new Sheet.Layout<>(
            List.of("lot", "amount"),
            List.of("deposit", "reference", "line"),
            LISTED,
            row -> new Wish(
                    row.lot("lot"),
                    row.money("amount"),
                    row.optionalMoney("deposit"),
                    row.note("reference", text -> checked(Texts.whole(text))).orElse(""),
                    row.text("line", BidName::line).orElse(""),
                    Optional.of(row.number())));

    private static final int MAX_REFERENCE_LENGTH = 200;

    public Wish {
        Names.checkLot(lot);
        checked(reference);
        line = BidName.line(line);
    }

    public Wish(String lot, Money amount, Optional<Money> deposit, String reference, Optional<Long> row) {
        this(lot, amount, deposit, reference, "", row);
    }

    public static Wish of(String lot, Money amount, Optional<Money> deposit, String reference) {
        return new Wish(Texts.lot(lot), amount, deposit, Texts.clean(reference), "", Optional.empty());
    }

    public Wish onLine(String number) {
        return new Wish(lot, amount, deposit, reference, number, row);
    }

    /** Says where a mistake in this bid is. */
    public String mistake(String column, String problem) {
        return row.map(number -> "row " + number + ", column " + column).orElse("lot " + lot) + ": " + problem;
    }

    @Override
    public String toString() {
        return "a bid on " + lot;
    }

    private static String checked(String reference) {
        if (reference.length() > MAX_REFERENCE_LENGTH || reference.chars().anyMatch(Character::isISOControl)) {
            throw new IllegalArgumentException("a reference has at most %d characters and no control codes, unlike %s"
                    .formatted(MAX_REFERENCE_LENGTH, Texts.quote(reference)));
        }
        return reference;
    }
}
