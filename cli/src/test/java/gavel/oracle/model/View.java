package gavel.oracle.model;

import gavel.oracle.model.Course.Warning;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The bids that some instructions give: "on each line your latest instruction stands". */
final class View {
    private final Terms terms;

    /** The earliest first. The barred ones precede the rest, and those of cancelled listings the present one's. */
    private final List<Instruction> instructions;

    View(Terms terms, List<Instruction> instructions) {
        this.terms = terms;
        this.instructions = Tie.followed(instructions.stream()
                .sorted(Comparator.comparing((Instruction it) -> !terms.isBarred(it))
                        .thenComparing(it -> !terms.isCancelled(it))
                        .thenComparingDouble(it -> it.date().order())
                        .thenComparingInt(Instruction::step))
                .toList());
    }

    /** The instruction on the line where it acts, if it is one of these. */
    Instruction placed(Instruction it) {
        return instructions.stream().filter(it::equals).findFirst().orElse(it);
    }

    /** Those that would compete if the auction closed now. */
    Map<Place, Bid> standing() {
        return bids((last, line) -> !isVoid(last, line) && !terms.isCancelled(last));
    }

    Map<Place, Bid> waiting() {
        return bids((last, line) -> !isVoid(last, line) && terms.isCancelled(last));
    }

    Map<Place, Bid> standingOrWaiting() {
        return bids((last, line) -> !isVoid(last, line));
    }

    /**
     * Whether a void bid is to be told of. It "is past once you have given anything for its line, its lot or your book", which
     * may or may not take in a bid on another of the lot's lines.
     */
    Warning voidBids(Predicate<Instruction> among) {
        Set<Place> lines = bids(this::isVoid).keySet();
        boolean isUntouched = lines.stream()
                .filter(line -> among.test(last(line).orElseThrow()))
                .anyMatch(line -> instructions.stream()
                        .noneMatch(it -> it.place().lot().equals(line.lot())
                                && (!isVoid(it, line)
                                        || it.isLaterThan(last(line).orElseThrow()))));
        return isUntouched ? Warning.ALWAYS : lines.isEmpty() ? Warning.NEVER : Warning.MAYBE;
    }

    /** The lines that follow from a reference and had a bid under an older key, until their lot or the book is next given. */
    Stream<Place> rekeyed() {
        return instructions.stream()
                .flatMap(old -> old.bids().keySet().stream()
                        .filter(line -> line.number() == 0 && terms.isBarred(old))
                        .filter(line -> instructions.stream()
                                .noneMatch(it -> it.place().covers(Place.lot(line.lot())) && it.isLaterThan(old)))
                        .filter(line -> last(line).orElseThrow().bars() > old.bars()));
    }

    /** The lines that have ever had a bid, be it a void one. */
    Set<Place> lines() {
        return instructions.stream().flatMap(it -> it.bids().keySet().stream()).collect(Collectors.toSet());
    }

    /** What was given for a line since the last bar, the earliest first. */
    List<Instruction> history(Place line) {
        return instructions.stream()
                .filter(it -> it.place().covers(line) && !terms.isBarred(it))
                .toList();
    }

    Optional<Instruction> last(Place line) {
        return instructions.reversed().stream()
                .filter(it -> it.place().covers(line))
                .findFirst();
    }

    /** The same among the cancelled listings. */
    Optional<Instruction> lastCancelled(Place line) {
        return history(line).reversed().stream().filter(terms::isCancelled).findFirst();
    }

    /** For each line that has no bid, the one that was withdrawn from it last. */
    Map<Place, Bid> withdrawn() {
        Map<Place, Bid> withdrawn = new HashMap<>();
        for (Place line : lines()) {
            List<Instruction> history = history(line);
            if (!history.isEmpty() && !history.getLast().bids().containsKey(line)) {
                history.stream()
                        .filter(it -> it.bids().containsKey(line))
                        .forEach(it -> withdrawn.put(line, it.bids().get(line)));
            }
        }
        return withdrawn;
    }

    private boolean isVoid(Instruction instruction, Place line) {
        return terms.isBarred(instruction) || terms.voids(instruction, line.lot());
    }

    private Map<Place, Bid> bids(BiPredicate<Instruction, Place> which) {
        Map<Place, Bid> bids = new HashMap<>();
        for (Place line : lines()) {
            Instruction last = last(line).orElseThrow();
            if (last.bids().containsKey(line) && which.test(last, line)) {
                bids.put(line, last.bids().get(line));
            }
        }
        return bids;
    }
}
