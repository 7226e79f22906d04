package gavel.client.trader;

import gavel.client.trader.Instruction.Fate;
import gavel.client.trader.Instruction.Resolution;
import gavel.client.trader.Origin.Reach;
import gavel.client.trader.Origin.Unread;
import gavel.protocol.Money;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives their dates to the words that were stored without a read. Such a word is conditional, or sealed just above what its sender has
 * seen, so it overrides nothing else. Once a read shows what its {@link Instruction} came to, that is sealed with its true date. It
 * reads no disk, clock or network.
 */
final class Dating {
    private record Said(Optional<Ask> amount, long name) {}

    private static final Revision LEAST = new Revision(Revision.LEAST);

    private final View view;
    private final Timing timing;
    private final BigInteger freeCents;
    private final Map<String, Map<Said, List<Word>>> lots = new HashMap<>();

    /** @param freeCents what the account's deposits leave of its funds, which validators can tell too */
    Dating(View view, Timing timing, BigInteger freeCents) {
        this.freeCents = freeCents;
        this.view = view;
        this.timing = timing;
    }

    /** Whether a quick read that began after it was stored would have it sealed again, if that showed nothing new. */
    static boolean isDue(View view, Word word) {
        return Instruction.isOpen(view, word) && !isRefuted(word) && applies(new Instruction(view, word), word, 0);
    }

    private static boolean applies(Instruction instruction, Word word, long latest) {
        long date = Math.max(latest, Instruction.estimate(word).orElse(Long.MAX_VALUE));
        return instruction.resolve(date).fate() == Fate.APPLIES;
    }

    /** Whether a read has shown that it will never have its date. */
    private static boolean isRefuted(Word word) {
        return word.origin().unread().orElseThrow().dateNs() == Unread.REFUTED;
    }

    private static long date(long timeNs) {
        return Revision.at(timeNs).value();
    }

    /**
     * What is to be sealed next for these words, and for those that the folder stored before them on their lots. A lot's requests
     * take turns, since each builds on the last. So ask again with a new view, until there is nothing.
     */
    List<Draft> next(List<Word> words) {
        Map<String, Long> lastTurns =
                words.stream().collect(Collectors.toMap(word -> word.id.lot(), view::turn, Math::max));
        List<Draft> drafts = new ArrayList<>();
        VoidChange.withUntimed(view)
                .sorted(Comparator.comparingLong(view::turn))
                .forEachOrdered(word -> {
                    boolean isItsTurn = view.turn(word) <= lastTurns.getOrDefault(word.id.lot(), 0L);
                    if (timing.read() && isItsTurn && drafts.addAll(next(word).orElse(List.of()))) {
                        lastTurns.put(word.id.lot(), view.turn(word));
                    }
                });
        return drafts;
    }

    private Optional<List<Draft>> next(Word word) {
        return Instruction.isOpen(view, word)
                ? when(word).map(it -> follow(word, it))
                : VoidChange.of(view, word)
                        .map(change -> change.followers(
                                Optional.of(word).filter(Word::isUntimed).flatMap(this::when)));
    }

    /** If the word's machine could not tell the time, no read tells more than the first, unless the word's command still waits. */
    private Optional<Hindsight> when(Word word) {
        if (isRefuted(word) && !timing.dates(word.origin())) {
            return Optional.of(new Hindsight(0, 0, Hindsight.Grade.ROUGH));
        }
        Optional<Hindsight> when = timing.of(word.origin());
        return Instruction.estimate(word).isPresent() || !timing.isDated()
                ? when
                : when.filter(it -> it.grade() == Hindsight.Grade.SURE)
                        .or(() -> Optional.of(new Hindsight(
                                when.map(Hindsight::earliestNs).orElse(0L), Long.MAX_VALUE, Hindsight.Grade.LOST)));
    }

    private List<Draft> follow(Word word, Hindsight when) {
        Unread unread = word.origin().unread().orElseThrow();
        long earliest = date(when.earliestNs());
        Instruction instruction = new Instruction(view, word);
        Resolution resolution = instruction.resolve(earliest);

        List<Draft> drafts = new ArrayList<>();
        if (resolution.targets().contains(word)
                && instruction.placed().filter(first -> doubles(word, first)).isPresent()) {
            drafts.add(takingBack(word));
            resolution = instruction.resolveAsDouble(earliest);
        } else if (resolution.fate() != Fate.APPLIES && instruction.placed().isPresent() && givesWayInVain(word)) {
            drafts.add(takingBack(word));
        } else if (resolution.fate() != Fate.APPLIES
                && when.grade() != Hindsight.Grade.ROUGH
                && applies(instruction, word, date(when.latestNs()))
                && view.line(word.id).all().stream().noneMatch(other -> isJustAbove(other, word))) {
            // No read will tell which came first. This overrides nothing more, and keeps that doubt for lists to show.
            Origin refuted = word.origin().undated(Unread.REFUTED, unread.reach());
            drafts.add(draft(word, word, Planner.above(word, LEAST), word.deposit, refuted, word.scope()));
        }
        for (Word target : resolution.targets()) {
            seal(word, instruction, target, resolution, when).ifPresent(drafts::add);
        }
        return drafts;
    }

    private static Draft takingBack(Word bid) {
        return new Draft(
                bid.id,
                Planner.above(bid, LEAST),
                bid.sealedMark,
                Optional.empty(),
                Money.ZERO,
                bid.reference,
                bid.origin().dated(),
                Scope.LINE,
                Optional.of(bid));
    }

    /** Whether all that it gives way to is in a cancelled listing, so that the tally would let it stand. Only a repeat is meant to. */
    private boolean givesWayInVain(Word bid) {
        LineView line = view.line(bid.id);
        return view.counts(bid)
                && line.all().contains(bid)
                && line.top()
                        .filter(top -> !(view.isOneBid(bid, top) && top.saysTheSame(bid)))
                        .isPresent()
                && line.above(bid).noneMatch(view::counts);
    }

    private boolean isJustAbove(Word other, Word word) {
        return view.order().compare(other, word) > 0 && other.precedence.revision() <= word.precedence.revision() + 1;
    }

    private Optional<Draft> seal(
            Word word, Instruction instruction, Word target, Resolution resolution, Hindsight when) {
        Unread unread = word.origin().unread().orElseThrow();
        Hindsight.Grade grade = when.grade();
        Revision least = Planner.above(
                Stream.concat(resolution.earlier().stream(), Stream.of(word).filter(_ -> target.id.equals(word.id))),
                LEAST);
        long date = Math.max(least.value(), when.revision().value());
        // A withdrawal is sealed though later bids are in its reach. Those that lack their dates rise above it in their
        // turn.
        for (Word later : resolution.later()) {
            if (!later.isWithdrawal() && !later.isUntimed() && later.precedence.revision() <= date) {
                date = later.precedence.revision() - 1;
                grade = later.isOwn() ? grade : Hindsight.Grade.LOST;
            }
        }
        if (date < least.value() || (grade == Hindsight.Grade.ROUGH && !gains(word, target, resolution, when))) {
            return Optional.empty();
        }
        Reach reach = target.id.equals(word.id) && target.mark == word.mark ? unread.reach() : Reach.ITS_BID;
        Origin origin = switch (grade) {
            case SURE -> word.origin().dated();
            case ROUGH -> word.origin().undated(unread.dateNs(), reach);
            case LOST -> word.origin().undated(Unread.REFUTED, reach);
        };
        Revision revision = new Revision(date);
        boolean isByMark = view.isByMark(word)
                && resolution.earlier().stream()
                        .noneMatch(bid -> resolution.later().isEmpty()
                                && bid.mark == word.mark
                                && view.line(target.id).goesWith(bid));
        Scope scope = word.sweeps() ? Scope.SWEEP : isByMark ? Scope.byMark(revision) : Scope.LINE;
        Money deposit = resolution.earlier().stream()
                .findFirst()
                .map(overridden -> deposit(word, instruction, overridden))
                .orElse(word.deposit);
        return Optional.of(draft(word, target, revision, deposit, origin, scope));
    }

    /** A word whose time is rough rises only as far as is safe, and not again for a trifle at each read. */
    private boolean gains(Word word, Word target, Resolution resolution, Hindsight when) {
        return word.isHeldBack()
                || view.hasLapsed(word)
                || !target.id.equals(word.id)
                || resolution.earlier().stream().anyMatch(other -> view.order().compare(other, word) > 0)
                || date(when.earliestNs() - Timing.LEEWAY.toNanos()) > word.precedence.revision();
    }

    private static Draft draft(Word word, Word target, Revision revision, Money deposit, Origin origin, Scope scope) {
        long mark = target.mark == word.mark ? word.sealedMark : target.mark;
        return new Draft(
                target.id, revision, mark, word.amount, deposit, word.reference, origin, scope, Optional.of(word));
    }

    /** Whether a read would have found the bid on another line, by its words or its reference, and no mark makes the two one. */
    private boolean doubles(Word word, Word first) {
        int twins = word.origin().unread().orElseThrow().twins();
        if (!view.line(word.id).ofBidUpTo(word).stream().allMatch(Word::isOwn)) {
            return false;
        }
        long joined = view.ofBid(word)
                .filter(other -> view.hasMarks() && other.mark == word.mark && !other.id.equals(word.id))
                .filter(first::hasWordsOf)
                .filter(other -> view.line(other.id)
                        .top()
                        .filter(top -> !top.source().isWithdrawal())
                        .isPresent())
                .map(other -> other.id)
                .distinct()
                .count();
        Map<Said, List<Word>> census = lots.computeIfAbsent(word.id.lot(), this::census);
        long lines = view.marks(word.id.lot(), word.reference).stream()
                .flatMap(name -> census.getOrDefault(new Said(first.amount, name), List.of()).stream())
                .filter(other -> other.id.equals(word.id) || !isLaterChoice(other, first))
                .map(other -> other.id)
                .distinct()
                .count();
        return (twins > 0 && lines - joined > twins)
                || view.ofBid(word)
                        .filter(other -> !other.id.equals(word.id) && !(view.hasMarks() && other.mark == word.mark))
                        .anyMatch(other -> view.isWanted(other)
                                && (twins == 0 || !other.amount.equals(word.amount))
                                && !other.hasOriginOf(word));
    }

    /** Whether the trader gave another bid these words only afterwards. Another machine's new bid may be a repeat even then. */
    private boolean isLaterChoice(Word other, Word first) {
        return view.turn(other) > view.turn(first)
                || (other.precedence.revision() > Instruction.estimate(first).orElse(Long.MAX_VALUE)
                        && !view.line(other.id).ofBidUpTo(other).getLast().hasWordsOf(other));
    }

    /** All that has been said on the lot, by its words. */
    private Map<Said, List<Word>> census(String lot) {
        return view.on(lot).stream()
                .flatMap(LineView::own)
                .collect(Collectors.groupingBy(word -> new Said(word.amount, word.name())));
    }

    /** A change that kept its bid's deposit follows an unseen lowering of that if what this freed is spent, whatever its amount. */
    private Money deposit(Word word, Instruction instruction, Word overridden) {
        boolean kept = view.line(word.id)
                .own()
                .filter(other -> view.order().compare(other, word) < 0)
                .filter(other -> other.wasSeenWhenSealed() || instruction.hadSeen(other))
                .limit(1)
                .anyMatch(seen -> seen.deposit.equals(word.deposit));
        boolean lowered = !overridden.isWithdrawal() && overridden.deposit.compareTo(word.deposit) < 0;
        boolean isCounted = overridden.id.equals(word.id) && !view.hasLapsed(word);
        long moreCents = isCounted ? 0 : word.deposit.cents() - overridden.deposit.cents();
        boolean spent = freeCents.compareTo(BigInteger.valueOf(moreCents)) < 0;
        return spent && kept && lowered ? overridden.deposit : word.deposit;
    }
}
