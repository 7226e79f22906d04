package gavel.oracle.history;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One line of a history. */
public sealed interface Step {
    enum Machine {
        MAIN,
        OTHER
    }

    /** The interface that a command goes through. */
    enum Via {
        /** The command line, with a file only if it takes one. */
        COMMAND,
        /** The command line, always with a file. */
        FILE,
        /** A program that stays up. */
        JAVA,
        /** The same, which still addresses the listing before the latest, if there is one. */
        BEHIND,
        /** A program that seals one entry itself, and reads nothing. */
        SEALER,
        DESK,
        PYTHON,
        TYPESCRIPT;

        public boolean staysUp() {
            return this != COMMAND && this != FILE && this != SEALER;
        }

        /** Whether its door passes on all that the library says. */
        public boolean hasNotes() {
            return this != SEALER && this != PYTHON && this != TYPESCRIPT;
        }
    }

    enum Verb {
        PLACE,
        /** Places with {@code --further}. */
        ADD,
        SET,
        /** A book for the border of its rows' lot, or with no rows for that of {@link Row#DIVISIBLE}. */
        SET_BORDER,
        REPLACE,
        WITHDRAW,
        AGAIN,
        /** A direct instruction. A row with no amount is a withdrawal. */
        PUT,
        PUT_BOOK,
        /** What a desk does unasked. */
        RESEND,
        LIST;

        public boolean places() {
            return this == PLACE || this == ADD;
        }

        public boolean puts() {
            return this == PUT || this == PUT_BOOK;
        }

        public boolean setsBook() {
            return this == SET || this == SET_BORDER || this == PUT_BOOK;
        }

        public boolean changes() {
            return this == REPLACE || this == WITHDRAW;
        }

        public boolean instructs() {
            return this != RESEND && this != LIST;
        }
    }

    /** As in "main java outage> place north 30, DE 20x50". The plain command line and the lack of a fault are not written. */
    record Command(Machine machine, Via via, Fault fault, Verb verb, List<Row> rows) implements Step {
        public Command with(List<Row> others) {
            return new Command(machine, via, fault, verb, others);
        }

        /** On the command line, a change with a reference names its bid by that alone. */
        public boolean namesLotOf(Row row) {
            return !(via == Via.COMMAND && rows.size() == 1 && verb.changes())
                    || row.reference().isEmpty()
                    || row.line() > 0;
        }

        /** Each lot is on a border of its own, which has its name. */
        public String border() {
            return rows.isEmpty() ? Row.DIVISIBLE : rows.getFirst().lot();
        }

        public List<Row> on(String lot) {
            return rows.stream().filter(row -> row.lot().equals(lot)).toList();
        }

        @Override
        public String toString() {
            return (word(machine)
                            + (via == Via.COMMAND ? "" : " " + word(via))
                            + (fault == Fault.NONE ? "" : " " + word(fault))
                            + "> " + word(verb) + " "
                            + rows.stream().map(Row::toString).collect(Collectors.joining(", ")))
                    .strip();
        }
    }

    enum Event implements Step {
        /** Every held entry reaches the validators. */
        ARRIVE,
        CANCEL,
        /** The exchange lists the auction again, and first cancels it if it is open. */
        POSTPONE,
        /** The same, with a range that ends at 35. */
        NARROW,
        /** The exchange withdraws the lot north from this listing. */
        DROP_NORTH,
        /** The exchange revokes the key, and both machines get the new one. */
        REVOKE,
        /** The exchange suspends the account, and readmits it for later listings. */
        SUSPEND,
        /** The other machine's folder is now a copy of the main one's. */
        BACKUP,
        /** The main machine restarts. */
        RESTART,
        /** The main machine's clock is set an hour ahead. */
        SET_CLOCK,
        /** For ten minutes, a time service makes the main machine's clock and stopwatch gain a twelfth. */
        SLEW,
        /** A day passes, with no program running. */
        NEXT_DAY,
        /** The auction closes and is settled. */
        CLOSE;

        public static final int NARROW_RANGE = 35;

        /** Whether it is one of the exchange's orders. */
        public boolean isOrder() {
            return List.of(CANCEL, POSTPONE, NARROW, DROP_NORTH, REVOKE, SUSPEND)
                    .contains(this);
        }

        @Override
        public String toString() {
            return word(this);
        }
    }

    static Step parse(String line) {
        String[] halves = line.split("> ", 2);
        if (halves.length == 1) {
            return Event.valueOf(line.strip().toUpperCase(Locale.ROOT));
        }
        List<String> head = List.of(halves[0].split(" "));
        String[] tail = (halves[1] + " ").split(" ", 2);
        Command command = new Command(
                among(head, Machine.values()),
                among(head, Via.values()),
                among(head, Fault.values()),
                among(List.of(tail[0]), Verb.values()),
                Row.parseAll(tail[1]));
        if (!command.toString().equals(line)) {
            throw new IllegalArgumentException("'%s' would be read as '%s'".formatted(line, command));
        }
        return command;
    }

    private static <E extends Enum<E>> E among(List<String> words, E[] values) {
        return Stream.of(values)
                .filter(value -> words.contains(word(value)))
                .findFirst()
                .orElse(values[0]);
    }

    private static String word(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
