package gavel.sheet;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One way to see a file as rows of cells: a worksheet, or text split at one separator.
 *
 * @param separator none for a worksheet
 * @param lines starts again at each call, and must be closed
 */
record Grid(String name, Optional<Character> separator, Supplier<Stream<Line>> lines) {
    boolean splitsAtCommas() {
        return separator.equals(Optional.of(','));
    }

    /**
     * A row, with the number that a spreadsheet shows beside it.
     *
     * @param mayHoldRows whether a quoted cell has a line break and a separator, as rows between two stray quotes do
     */
    record Line(long number, List<Cell> cells, boolean mayHoldRows) {
        Line(long number, List<Cell> cells) {
            this(number, cells, false);
        }

        Cell cell(int column) {
            return column < cells.size() ? cells.get(column) : Cell.EMPTY;
        }

        boolean hasDigit() {
            return cells.stream().anyMatch(Cell::hasDigit);
        }

        boolean isEmpty() {
            return cells.stream().allMatch(cell -> cell.text().isEmpty());
        }
    }

    /** A cell's text, with nothing blank at its ends. */
    record Cell(Kind kind, String text, CellFormat format) {
        static final Cell EMPTY = new Cell(Kind.TEXT, "");

        Cell(Kind kind, String text) {
            this(kind, text, CellFormat.GENERAL);
        }

        enum Kind {
            TEXT,
            /** Text that is shown in pieces, such as two lines or a figure that is struck out, and so is no one amount. */
            PIECES,
            /** Stored as a number, so that its point is a decimal point in any language. */
            NUMBER,
            /** Its text is the date or time in ISO form. */
            DATE,
            ERROR,
            /** A formula whose result the file does not hold. Its text is the formula. */
            UNCALCULATED,
            /** Covered by another cell, whose value may or may not be meant for it too. It has no text. */
            MERGED,
            /** Its text has a phonetic guide mixed in. */
            PHONETIC
        }

        static Cell of(String text) {
            return new Cell(Texts.hasGapBetweenDigits(text) ? Kind.PIECES : Kind.TEXT, Texts.clean(text));
        }

        boolean hasDigit() {
            return text.chars().anyMatch(Character::isDigit);
        }
    }
}
