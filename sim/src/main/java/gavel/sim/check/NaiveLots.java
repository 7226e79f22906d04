package gavel.sim.check;

import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Scope;
import gavel.sim.cast.Bid;
import gavel.wire.Digest;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Which entries stand and what each replaces, by searching all of them for every question. It shares no code with the tally. */
final class NaiveLots {
    private static final Comparator<Bid> LATEST_FIRST = Comparator.comparingLong((Bid bid) -> -bid.revision())
            .thenComparing(bid -> bid.entry().tag(0), Long::compareUnsigned);

    private static final Comparator<Bid> TOP_FIRST = LATEST_FIRST
            .thenComparing(bid -> !bid.entry().isWithdrawal(0))
            .thenComparing(bid -> bid.slot().toString());

    private final List<Bid> counted;
    private final List<Bid> sweeps;
    private final boolean hasMarks;

    // By slot. What an entry has here depends only on lower ones.
    private final Set<Digest> lapsed = new HashSet<>();
    private final Set<Digest> onItsLine = new HashSet<>();
    private final Map<Digest, Long> inherited = new HashMap<>();

    /** @param counted the entries that the rules look at, without commits */
    NaiveLots(List<Bid> counted, List<Bid> sweeps, boolean hasMarks) {
        this.counted = counted.stream().sorted(TOP_FIRST).toList();
        this.sweeps = sweeps;
        this.hasMarks = hasMarks;
        for (Bid bid : this.counted.reversed()) {
            Optional<Long> found = standingBelow(bid).map(this::mark);
            if (hasMarks && isConditional(bid) && !isBid(bid) && mark(bid) != Entries.NO_MARK) {
                if (found.orElse(mark(bid)) == mark(bid)) {
                    onItsLine.add(bid.slot());
                }
            } else {
                (lapses(bid) ? lapsed : onItsLine).add(bid.slot());
            }
            if (hasMarks && isBid(bid) && mark(bid) == Entries.NO_MARK && !isConditional(bid) && !isInABook(bid)) {
                found.ifPresent(mark -> inherited.put(bid.slot(), mark));
            }
        }
    }

    boolean stands(Bid bid) {
        return !lapsed.contains(bid.slot())
                && (!onItsLine.contains(bid.slot()) || line(bid).noneMatch(other -> isAbove(other, bid)))
                && (bid.revision() == 0 || sweepsOver(bid).noneMatch(sweep -> isLater(sweep, bid)))
                && ender(bid).isEmpty();
    }

    /** The entry, what it replaces, and so on. */
    Stream<Bid> downFrom(Bid bid) {
        return Stream.iterate(
                        Optional.of(bid).filter(_ -> onItsLine.contains(bid.slot())),
                        Optional::isPresent,
                        upper -> upper.flatMap(this::below))
                .flatMap(Optional::stream);
    }

    /** Whether the first is a later word on the second's line or for its mark. */
    boolean supersedes(Bid later, Bid bid) {
        return later.revision() > bid.revision()
                && Stream.concat(
                                line(bid).filter(_ -> onItsLine.contains(bid.slot())),
                                namesakes(bid).filter(_ -> isBid(bid)))
                        .anyMatch(other -> other.slot().equals(later.slot()));
    }

    /** The next entry down the line, unless something from elsewhere had ended it by this one's turn. */
    private Optional<Bid> below(Bid bid) {
        return line(bid)
                .filter(other -> isAbove(bid, other))
                .findFirst()
                .filter(below -> !isSweptBetween(bid, below)
                        && ender(below).filter(ender -> isAbove(bid, ender)).isEmpty());
    }

    private Optional<Bid> standingBelow(Bid bid) {
        return below(bid).filter(NaiveLots::isBid);
    }

    /** The entry for another line that found the bid standing, and ended it by its mark. */
    private Optional<Bid> ender(Bid bid) {
        return namesakes(bid)
                .filter(other -> isBid(bid) && isLater(other, bid) && !isInABook(other))
                .max(TOP_FIRST)
                .filter(first -> !first.line().equals(bid.line())
                        && !isSweptBetween(first, bid)
                        && line(bid).noneMatch(other -> isAbove(first, other) && isAbove(other, bid)));
    }

    /** The entries that were sealed with its mark, and have not lapsed. */
    private Stream<Bid> namesakes(Bid bid) {
        return !hasMarks || mark(bid) == Entries.NO_MARK || bid.revision() == 0
                ? Stream.empty()
                : onLot(bid).filter(other -> other.entry().mark(0) == mark(bid) && !lapsed.contains(other.slot()));
    }

    private boolean lapses(Bid bid) {
        if (!(bid.entry().scope(0) instanceof Scope.Conditional(long seen, boolean isSuccessor))) {
            return false;
        }
        List<Bid> unseen = onLot(bid)
                .filter(other -> other.revision() > seen && isAbove(bid, other) && !lapsed.contains(other.slot()))
                .toList();
        if (hasMarks && mark(bid) != Entries.NO_MARK && !isSuccessor) {
            if (reprices(bid)) {
                return false;
            } else if (unseen.stream().anyMatch(other -> mark(other) == mark(bid))) {
                return true;
            }
        }
        return line(bid)
                        .filter(unseen::contains)
                        .anyMatch(other -> isSuccessor
                                ? !isConditional(other) && !(isBid(other) && reprices(other))
                                : !isBid(other) || mark(other) != mark(bid))
                || line(bid)
                        .flatMap(other -> ender(other).stream())
                        .anyMatch(ender -> unseen.contains(ender) && !(isSuccessor && isConditional(ender)))
                || sweepsOver(bid)
                        .filter(sweep -> sweep.revision() > seen && isLater(bid, sweep))
                        .anyMatch(sweep -> line(bid).noneMatch(other -> LATEST_FIRST.compare(sweep, other) == 0));
    }

    private boolean reprices(Bid bid) {
        return standingBelow(bid).filter(below -> mark(below) == mark(bid)).isPresent();
    }

    private long mark(Bid bid) {
        return inherited.getOrDefault(bid.slot(), bid.entry().mark(0));
    }

    private boolean isInABook(Bid bid) {
        return sweepsOver(bid).anyMatch(sweep -> sweep.entry().isCommit(0) && LATEST_FIRST.compare(sweep, bid) == 0);
    }

    private boolean isSweptBetween(Bid upper, Bid lower) {
        return sweepsOver(lower).anyMatch(sweep -> isLater(upper, sweep) && isLater(sweep, lower));
    }

    private Stream<Bid> sweepsOver(Bid bid) {
        return sweeps.stream()
                .filter(sweep -> sweep.entry().key(0).equals(bid.entry().key(0)))
                .filter(sweep -> sweep.entry().isCommit(0)
                        || sweep.entry().lot(0) == bid.entry().lot(0));
    }

    /** From its top down. */
    private Stream<Bid> line(Bid bid) {
        return onLot(bid).filter(other -> other.line().equals(bid.line()) && onItsLine.contains(other.slot()));
    }

    private Stream<Bid> onLot(Bid bid) {
        return counted.stream()
                .filter(other -> other.entry().lot(0) == bid.entry().lot(0)
                        && other.entry().key(0).equals(bid.entry().key(0)));
    }

    private static boolean isBid(Bid bid) {
        return !bid.entry().isWithdrawal(0);
    }

    private static boolean isConditional(Bid bid) {
        return bid.entry().scope(0) instanceof Scope.Conditional;
    }

    private static boolean isLater(Bid one, Bid other) {
        return LATEST_FIRST.compare(one, other) < 0;
    }

    private static boolean isAbove(Bid one, Bid other) {
        return TOP_FIRST.compare(one, other) < 0;
    }
}
