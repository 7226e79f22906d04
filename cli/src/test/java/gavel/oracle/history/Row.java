package gavel.oracle.history;

import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * A bid, or the name of one, as in "DE 30x70 base #2 +5000". What is left out is empty or 0.
 *
 * @param slotOf it names a bid by the slot that the trader was last shown for this ask on the lot, written @30x70
 */
public record Row(String lot, Ask ask, String reference, int line, int deposit, Ask slotOf) {
    /** In place of a reference, it has a sealer make a plain bid. */
    public static final String UNDATED = "undated";

    public static final String WHOLE = "north";
    public static final String DIVISIBLE = "DE";
    public static final List<String> LOTS = List.of(WHOLE, DIVISIBLE);

    public static List<Row> parseAll(String text) {
        return Stream.of(text.split(","))
                .filter(row -> !row.isBlank())
                .map(Row::parse)
                .toList();
    }

    private static Row parse(String text) {
        List<String> words = List.of(text.strip().split(" +"));
        BinaryOperator<String> part = (pattern, absent) -> words.stream()
                .skip(1)
                .filter(word -> word.matches(pattern))
                .findFirst()
                .map(word -> word.replaceFirst("^[#+@]", ""))
                .orElse(absent);
        return new Row(
                words.getFirst(),
                Ask.parse(part.apply("\\d.*", "0")),
                part.apply("[a-z]+", ""),
                Integer.parseInt(part.apply("#.*", "0")),
                Integer.parseInt(part.apply("\\+.*", "0")),
                Ask.parse(part.apply("@.*", "0")));
    }

    public Row asking(Ask other, Ask slotOfOther) {
        return new Row(lot, other, reference, line, deposit, slotOfOther);
    }

    @Override
    public String toString() {
        return lot
                + (slotOf.isPresent() ? " @" + slotOf : "")
                + (ask.isPresent() ? " " + ask : "")
                + (reference.isEmpty() ? "" : " " + reference)
                + (line == 0 ? "" : " #" + line)
                + (deposit == 0 ? "" : " +" + deposit);
    }
}
