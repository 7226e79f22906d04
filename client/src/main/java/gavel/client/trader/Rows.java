package gavel.client.trader;

import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Gives each row of a request its line. That follows from the request and the listing alone, so every machine agrees on it. */
final class Rows {
    /** What decides a row's line. */
    enum Naming {
        LINE,
        REFERENCE,
        POSITION
    }

    /** @param index its place in the request */
    record Row(int index, Wish wish, Naming naming, LineId id, long mark) {}

    private static final String SHARED = "another bid on this lot has the same reference";

    private Rows() {}

    /** By lot, in the request's order. A row that has a mistake is left out. */
    static Map<String, List<Row>> of(Planner planner, List<Wish> wishes) {
        Setting setting = planner.setting;
        List<Wish> numbered = numbered(setting.terms(), wishes);
        Set<Map.Entry<String, String>> references = new HashSet<>();
        List<Integer> sound = new ArrayList<>();
        for (int index = 0; index < wishes.size(); index++) {
            Wish wish = wishes.get(index);
            Optional<String> misfit = planner.limits.misfit(wish);
            if (misfit.isPresent()) {
                planner.mistake(wish.row(), misfit.get());
            } else if (!wish.reference().isEmpty() && !references.add(Map.entry(wish.lot(), wish.reference()))) {
                planner.mistake(wish.row(), wish.mistake("reference", SHARED));
            } else {
                planner.limits.noteDeposit(wish.lot(), wish.ask(), wish.deposit());
                sound.add(index);
            }
        }
        List<Row> rows = sound.parallelStream()
                .map(index -> row(
                        setting, index, wishes.get(index), numbered.get(index).line()))
                .toList();

        Set<Map.Entry<String, Long>> marks = new HashSet<>();
        Map<LineId, Row> taken = new HashMap<>();
        Map<String, List<Row>> byLot = new LinkedHashMap<>();
        for (Row row : rows) {
            Row other = taken.putIfAbsent(row.id(), row);
            if (row.mark() != Entries.NO_MARK && !marks.add(Map.entry(row.id().lot(), row.mark()))) {
                planner.mistake(
                        row.wish().row(), row.wish().mistake("reference", SHARED + ", which a saved row keeps"));
            } else if (other == null) {
                byLot.computeIfAbsent(row.id().lot(), _ -> new ArrayList<>()).add(row);
            } else {
                planner.mistake(row.wish().row(), row.wish().mistake("line", sharing(row, other)));
            }
        }
        return byLot;
    }

    /** The same rows, where each has its line unless its reference decides that. */
    static List<Wish> numbered(Terms terms, List<Wish> wishes) {
        Map<String, Integer> positions = new HashMap<>();
        List<Wish> numbered = new ArrayList<>();
        for (Wish wish : wishes) {
            numbered.add(
                    naming(terms, wish) == Naming.POSITION
                            ? wish.onLine(
                                    positions.merge(wish.lot(), 1, Integer::sum).toString())
                            : wish);
        }
        return numbered;
    }

    /** The line that a reference decides, on a lot where it does. */
    static Optional<LineId> namedLine(Setting setting, String lot, String reference) {
        return isNamedByReference(setting.terms(), lot, reference)
                ? Optional.of(new LineId(
                        lot,
                        setting.secrets().namedLine(setting.terms().listing().name(), lot, reference)))
                : Optional.empty();
    }

    private static boolean isNamedByReference(Terms terms, String lot, String reference) {
        return !reference.isEmpty() && terms.delivery(lot).isPresent();
    }

    private static Naming naming(Terms terms, Wish wish) {
        if (!wish.line().isEmpty()) {
            return Naming.LINE;
        }
        return isNamedByReference(terms, wish.lot(), wish.reference()) ? Naming.REFERENCE : Naming.POSITION;
    }

    private static Row row(Setting setting, int index, Wish wish, String line) {
        LineId id = line.isEmpty()
                ? namedLine(setting, wish.lot(), wish.reference()).orElseThrow()
                : new LineId(wish.lot(), Line.parse(line));
        long mark = keptName(setting.view(), wish, id)
                .orElseGet(() -> setting.secrets().mark(setting.terms().position(wish.lot()), wish.reference()));
        return new Row(index, wish, naming(setting.terms(), wish), id, mark);
    }

    /** A list lacks the text of another machine's reference. Its slot still says which that is, and so does a line that follows from one. */
    private static Optional<Long> keptName(View view, Wish wish, LineId id) {
        boolean isNamedLine = id.line().number().isEmpty();
        if (!wish.reference().isEmpty() || (!isNamedLine && wish.slot().isEmpty())) {
            return Optional.empty();
        }
        return view.line(id)
                .givenBids()
                .filter(bid ->
                        bid.isNamed() && (isNamedLine || bid.slot.toString().startsWith(wish.slot())))
                .findFirst()
                .map(Word::name);
    }

    private static String sharing(Row row, Row other) {
        boolean isByPosition = row.naming() == Naming.POSITION || other.naming() == Naming.POSITION;
        return "another row has line " + row.id().line() + " of this lot"
                + (isByPosition ? ", since rows with no line are numbered from 1: give each of its rows a line" : "");
    }
}
