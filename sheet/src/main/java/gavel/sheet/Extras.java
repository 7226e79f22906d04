package gavel.sheet;

import java.time.DayOfWeek;
import java.time.Month;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a file may hold besides the cells that are read. A price, a quantity or a currency beside an amount changes what
 * it means, under a heading in any language. So nothing is passed over unless it is known to be harmless, or its writer
 * has marked it so.
 */
final class Extras {
    static final String CURRENCY = "currency";
    private static final Set<String> HARMLESS =
            Set.of("note", "notes", "comment", "comments", "remark", "remarks", CURRENCY);
    private static final Set<String> ONLY_IN_LISTS =
            Set.of("border", "eic", "delivery_start", "minutes", "auction", "version", "state", "filled", "slot");
    private static final Pattern EUROS = Pattern.compile("(?i)(" + Decimals.EUROS + ")?");

    /** What a title may say unmarked: what the file is, for which day, and that it is in euros. No number may scale those. */
    private static final Pattern PLAIN_TITLE = Pattern.compile("(?iu)(?<!\\p{L})(%s)(?![\\p{L}0-9])|[\\s,.:;()/–-]"
            .formatted(String.join(
                    "|",
                    Decimals.EUROS,
                    "(bid|offer|lot|reserve|account|credit|payout|price|amount|auction)s?|for|of|on|the|our|CES?T|UTC",
                    "(?<![0-9])(20[0-9]{2}|[0-9]{1,2}(st|nd|rd|th)?)(?! ?(eur|€))",
                    Stream.concat(Stream.of(DayOfWeek.values()), Stream.of(Month.values()))
                            .map(Enum::name)
                            .collect(Collectors.joining("|")))));

    /** A comment, or the line by which Excel is told the separator. */
    private static final Pattern MARKED_LINE = Pattern.compile("#( .*)?|sep=.?");

    private Extras() {}

    static void checkColumns(Header header, Sheet.Layout<?> layout) {
        List<String> unknown = IntStream.range(0, header.headings().size())
                .filter(i -> !isAllowed(header.headings().get(i), layout) || isOutOfPlace(header, i, layout))
                .mapToObj(i -> header.line().cell(i).text())
                .toList();
        if (!unknown.isEmpty()) {
            throw new IllegalArgumentException(
                    ("it has the column%s %s, which would be passed over and may change what the rows mean. The columns"
                                    + " that count are %s, and money is in euros. If those say all that you mean, put"
                                    + " # before each other heading, as in %s")
                            .formatted(
                                    unknown.size() == 1 ? "" : "s",
                                    unknown.stream().map(Texts::quote).collect(Collectors.joining(", ")),
                                    String.join(", ", layout.columns()),
                                    Texts.quote("# " + unknown.getFirst())));
        }
    }

    static void checkCells(Grid.Line line, List<String> headings) {
        for (int i = 0; i < line.cells().size(); i++) {
            String heading = i < headings.size() ? headings.get(i) : "";
            String text = Texts.visible(line.cell(i).text());
            if (heading.isEmpty() && !text.isEmpty()) {
                throw new IllegalArgumentException(Texts.quote(text) + " is in a column with no heading: if it is only"
                        + " a note, head that column #, and if it is part of the cell before, put the two in quotes");
            }
            if (heading.equals(CURRENCY) && !EUROS.matcher(text).matches()) {
                throw new Row.Fault(CURRENCY, Texts.quote(text) + " is not euros, which all money must be in");
            }
        }
    }

    /**
     * A sort that takes the header for a row leaves rows above it. A line there is a title only if it cannot be a whole
     * row: it fills one cell, and that is too little to be read. It could still give a scale or a currency, in any
     * language, so all its words must be known.
     */
    static Optional<String> faultOfTitle(Grid.Line line, Predicate<Grid.Line> readsAsRow) {
        List<String> filled = line.cells().stream()
                .map(Grid.Cell::text)
                .filter(text -> !text.isEmpty())
                .toList();
        if (MARKED_LINE.matcher(filled.getFirst()).matches()) {
            return Optional.empty();
        }
        if (filled.size() > 1 || readsAsRow.test(line)) {
            return Optional.of(("it is above the header, but may be a row: move it below or, if it is a title, begin it"
                            + " with # and a space, as in %s")
                    .formatted(Texts.quote("# " + filled.getFirst())));
        }
        if (PLAIN_TITLE.matcher(Texts.visible(filled.getFirst())).replaceAll("").isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(
                ("this title would be passed over, and may change what the amounts mean. If they are in euros,"
                                + " for the lot or for each MWh, and not in thousands or cents, begin it with # and a space, as in %s")
                        .formatted(Texts.quote("# " + filled.getFirst())));
    }

    /** The euros that a title states, unless it is marked as a comment. */
    static Stream<String> unitsOfTitle(Grid.Line line) {
        return line.cells().stream()
                .map(Grid.Cell::text)
                .takeWhile(text -> !MARKED_LINE.matcher(text).matches())
                .flatMap(PriceUnit::statedIn);
    }

    static Stream<String> currencies(Grid.Line line, List<String> headings) {
        return IntStream.range(0, headings.size())
                .filter(i -> headings.get(i).equals(CURRENCY))
                .mapToObj(i -> line.cell(i).text())
                .flatMap(PriceUnit::statedIn);
    }

    private static boolean isAllowed(String heading, Sheet.Layout<?> layout) {
        return heading.isEmpty()
                || heading.startsWith("#")
                || HARMLESS.contains(heading)
                || layout.columns().contains(heading)
                || layout.passed().contains(heading);
    }

    /** A list of bids, known by its stamps, only repeats what Gavel knows. A trader's own file could mean other things. */
    private static boolean isOutOfPlace(Header header, int column, Sheet.Layout<?> layout) {
        String heading = header.headings().get(column);
        return ONLY_IN_LISTS.contains(heading)
                && !layout.columns().contains(heading)
                && layout.passed().contains("stamp")
                && !header.headings().contains("stamp");
    }
}
