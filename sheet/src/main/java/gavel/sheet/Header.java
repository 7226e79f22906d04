package gavel.sheet;

import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The first row of a file that names the required columns.
 *
 * @param headings in lower case, with _ between two words, and without a unit that is euros or a quantity's MW
 */
record Header(Grid grid, Grid.Line line, List<String> headings) {
    private static final int MAX_TITLE_ROWS = 100;
    private static final int HEADINGS_SHOWN = 8;

    private static final Pattern UNIT = Pattern.compile("( ?[(\\[]" + Decimals.EUROS + "[)\\]]|,? " + Decimals.EUROS
            + "|(?<=^quantity)( ?[(\\[]mw[)\\]]|[,_]? ?(in )?mw))$");

    private static final Pattern TWO_WORDS = Pattern.compile("[a-z]+ [a-z]+");

    /** Throws unless exactly one of the ways to see the file has a header. */
    static Header find(List<Grid> grids, List<String> required) {
        List<Header> headers =
                grids.stream().flatMap(grid -> in(grid, required).stream()).toList();
        if (headers.isEmpty()) {
            throw new IllegalArgumentException("none of its first %d rows names the columns %s%s"
                    .formatted(MAX_TITLE_ROWS, String.join(" and ", required), nearMiss(grids, required)));
        }
        // Text with one column reads the same at every separator.
        if (headers.getLast().grid().splitsAtCommas()
                && headers.stream().allMatch(header -> header.headings().size() == 1)) {
            return headers.getLast();
        }
        if (headers.size() > 1) {
            throw new IllegalArgumentException("it has a table under both %s and %s: keep one"
                    .formatted(
                            headers.get(0).grid().name(), headers.get(1).grid().name()));
        }
        requireNoOtherTable(headers.getFirst().grid(), grids, required);
        return headers.getFirst();
    }

    /** One wrong heading on the sheet that was meant must not make another sheet count. */
    private static void requireNoOtherTable(Grid chosen, List<Grid> grids, List<String> required) {
        for (Grid other : grids) {
            String near =
                    other.equals(chosen) || other.separator().isPresent() ? "" : nearMiss(List.of(other), required);
            if (!near.isEmpty()) {
                throw new IllegalArgumentException(
                        "the sheet %s has the columns %s, but %s may be the one that you mean%s. Hide or delete the sheet that is not to count"
                                .formatted(chosen.name(), String.join(" and ", required), other.name(), near));
            }
        }
    }

    static Stream<String> choices(String required) {
        return Stream.of(required.split(" or ", -1));
    }

    /** The lines above it that are not empty. */
    List<Grid.Line> above() {
        try (Stream<Grid.Line> lines = grid.lines().get()) {
            return lines.takeWhile(other -> other.number() < line.number())
                    .filter(other -> !other.isEmpty())
                    .toList();
        }
    }

    List<Grid.Line> below(boolean mayBeEmpty) {
        List<Grid.Line> body;
        try (Stream<Grid.Line> lines = grid.lines().get()) {
            body = lines.filter(other -> other.number() > line.number() && !other.isEmpty())
                    // Files that were joined end to end repeat the header.
                    .filter(other -> !isRepeatedBy(other))
                    .limit(Sheet.MAX_ROWS + 1)
                    .toList();
        }
        if ((body.isEmpty() && !mayBeEmpty) || body.size() > Sheet.MAX_ROWS) {
            throw new IllegalArgumentException(
                    body.isEmpty()
                            ? "it has no rows below the header"
                            : "it has more than " + Sheet.MAX_ROWS + " rows");
        }
        return body;
    }

    private boolean isRepeatedBy(Grid.Line other) {
        return other.cells().size() == headings.size()
                && IntStream.range(0, headings.size())
                        .allMatch(i -> heading(other.cell(i)).equals(headings.get(i)))
                && unitsIn(other).entrySet().stream()
                        .allMatch(unit -> PriceUnit.isPlain(unit.getValue())
                                || unit.getValue().equals(units().get(unit.getKey())));
    }

    /** The euros that the headings state, by column. */
    Map<String, String> units() {
        return unitsIn(line);
    }

    private Map<String, String> unitsIn(Grid.Line row) {
        Map<String, String> units = new HashMap<>();
        for (int i = 0; i < headings.size(); i++) {
            String heading = headings.get(i);
            PriceUnit.statedIn(row.cell(i).text()).forEach(unit -> units.put(heading, unit));
        }
        return units;
    }

    /** Shows a row that has some of the columns, since a misspelling or another unit is the likely cause. */
    private static String nearMiss(List<Grid> grids, List<String> required) {
        return required.stream()
                .flatMap(column -> grids.stream().flatMap(grid -> in(grid, List.of(column)).stream()))
                .findFirst()
                .map(header -> ". Row %d has %s%s"
                        .formatted(
                                header.line().number(),
                                header.headings().stream()
                                        .filter(heading -> !heading.isEmpty())
                                        .limit(HEADINGS_SHOWN)
                                        .map(Texts::quote)
                                        .collect(Collectors.joining(", ")),
                                header.headings().stream().anyMatch(heading -> heading.matches(".*[)\\]]"))
                                        ? ". A heading may give its unit only as euros, such as (EUR) or [EUR/MWh]"
                                        : ""))
                .orElse("");
    }

    private static Optional<Header> in(Grid grid, List<String> required) {
        try (Stream<Grid.Line> lines = grid.lines().get()) {
            return lines.limit(MAX_TITLE_ROWS)
                    .map(line -> new Header(
                            grid,
                            line,
                            line.cells().stream().map(Header::heading).toList()))
                    .filter(header ->
                            required.stream().allMatch(column -> choices(column).anyMatch(header.headings()::contains)))
                    .findFirst();
        } catch (UncheckedIOException e) {
            // Split at the wrong separator, good quotes can look broken.
            return Optional.empty();
        }
    }

    private static String heading(Grid.Cell cell) {
        String words = UNIT.matcher(Texts.visible(cell.text()).toLowerCase(Locale.ROOT))
                .replaceFirst("");
        return TWO_WORDS.matcher(words).matches() ? words.replace(' ', '_') : words;
    }
}
