package gavel.oracle.model;

import gavel.oracle.history.Row;
import java.util.ArrayList;
import java.util.List;

/** One line or all lines of a lot, or the whole book. What it does not name is empty. */
record Place(String lot, String line) {
    static final Place BOOK = new Place("", "");

    /** Begins the name of a line that a program made up, for a bid that nobody can read back. */
    static final String WRITE_ONLY = "write-only ";

    static Place lot(String lot) {
        return new Place(lot, "");
    }

    /** The lot of a book for one border. */
    static Place border(String lot) {
        return new Place(lot, "all");
    }

    boolean isBorder() {
        return equals(border(lot));
    }

    static Place numbered(String lot, int line) {
        return new Place(lot, String.valueOf(line));
    }

    /** The line that "follows from the reference". */
    static Place named(Row row) {
        return new Place(row.lot(), row.reference());
    }

    /** The lot or the line that a change names. */
    static Place namedBy(Row row) {
        return row.line() > 0 ? numbered(row.lot(), row.line()) : lot(row.lot());
    }

    /** The manual's three rules of a bid's name. */
    static List<Place> of(List<Row> rows) {
        List<Place> lines = new ArrayList<>();
        List<String> positioned = new ArrayList<>();
        for (Row row : rows) {
            if (row.line() > 0) {
                lines.add(numbered(row.lot(), row.line()));
            } else if (isNamed(row)) {
                lines.add(named(row));
            } else {
                positioned.add(row.lot());
                lines.add(numbered(row.lot(), (int)
                        positioned.stream().filter(row.lot()::equals).count()));
            }
        }
        return lines;
    }

    /** Whether the row's reference decides its line, if it gives none. */
    static boolean isNamed(Row row) {
        return row.lot().equals(Row.DIVISIBLE) && !row.reference().isEmpty();
    }

    /** 0 if it has none. */
    int number() {
        return line.matches("\\d+") ? Integer.parseInt(line) : 0;
    }

    boolean covers(Place other) {
        return equals(BOOK) || (lot.equals(other.lot) && (line.isEmpty() || isBorder() || line.equals(other.line)));
    }

    boolean meets(Place other) {
        return covers(other) || other.covers(this);
    }
}
