package gavel.oracle.model;

import gavel.oracle.history.Answer;
import gavel.oracle.history.Answer.Verdict;
import gavel.oracle.history.Fault;
import gavel.oracle.history.Played;
import gavel.oracle.history.Row;
import gavel.oracle.history.Shown;
import gavel.oracle.history.Step;
import gavel.oracle.model.Breach.Rule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Follows a played history with every state that the {@link Manual} allows, and holds each step to the {@link Rule rules}. */
public final class Judge {
    /** An unconfirmed instruction that a folder has stored. */
    private static final class Stored {
        final int step;
        final Step.Command command;
        boolean resent;

        Stored(int step, Step.Command command) {
            this.step = step;
            this.command = command;
        }
    }

    private final Map<String, Set<Lot>> lots = new TreeMap<>();
    private final Set<Integer> books = new HashSet<>();
    private final List<Stored> stored = new ArrayList<>();
    private final Set<Step.Machine> withoutTheTime = EnumSet.noneOf(Step.Machine.class);
    private final Set<Step.Machine> instructors = EnumSet.noneOf(Step.Machine.class);
    private final Terms terms = new Terms();
    private final List<Breach> breaches = new ArrayList<>();

    /** Whether every instruction so far has either counted or failed for good. */
    private boolean quiet = true;

    /** The command that waits while the present step is taken. */
    private Optional<Step.Command> overlapping = Optional.empty();

    /** The model knows no such bid, so only what the trader hears is then judged. */
    private boolean hasPlainBid;

    private boolean hasUnreadableBid;

    private Judge() {
        Row.LOTS.forEach(lot -> lots.put(lot, Set.of(Lot.EMPTY)));
    }

    /** The first breach, if there is any. */
    public static Optional<Breach> of(List<Played> history) {
        Judge judge = new Judge();
        judge.hasPlainBid = history.stream()
                .anyMatch(played -> played.step() instanceof Step.Command command
                        && command.rows().stream()
                                .anyMatch(row -> row.reference().equals(Row.UNDATED)));
        for (int number = 1; number <= history.size() && judge.breaches.isEmpty(); number++) {
            judge.take(number, history.get(number - 1));
        }
        return judge.breaches.stream().findFirst();
    }

    private void take(int number, Played played) {
        if (played.step() instanceof Step.Event event) {
            undergo(event);
        } else if (played.step() instanceof Step.Command command
                && !played.slots().containsValue("")) {
            quiet &= command.fault().isFair()
                    && played.answer().verdict() != Verdict.UNCONFIRMED
                    && !(terms.isCancelled() && command.verb().changes());
            if (command.verb().instructs()) {
                // A program that seals for itself has no folder, and so is another machine to both.
                instructors.addAll(
                        command.via() == Step.Via.SEALER ? List.of(Step.Machine.values()) : List.of(command.machine()));
            }
            follow(
                    number,
                    new Given(
                            command,
                            played.slots(),
                            played.answer(),
                            isUnseen(command, played.answer()),
                            instructors.size() > 1,
                            terms.wasPostponed()),
                    played);
        }
        requireExplained(Rule.PAYS_WHAT_IT_MEANT, number, played);
        if (quiet) {
            lots.replaceAll((lot, _) -> matching(lot, played));
        }
        overlapping.ifPresent(this::read);
        overlapping =
                played.step() instanceof Step.Command command && command.fault().overlapsNext()
                        ? Optional.of(command)
                        : Optional.empty();
    }

    private boolean isUnseen(Step.Command command, Answer answer) {
        return command.fault().overlapsNext() || (!quiet && answer.verdict() != Verdict.CONFIRMED);
    }

    private void follow(int number, Given given, Played played) {
        Step.Command command = given.command();
        Verdict verdict = given.answer().verdict();
        boolean undisturbed = command.fault().isFair() && overlapping.isEmpty();
        require(verdict != Verdict.CRASHED, Rule.HEARS_THE_TRUTH, number, "it crashed");
        terms.note(command);
        hasUnreadableBid |= command.via() == Step.Via.SEALER
                && command.verb().places()
                && command.rows().getFirst().line() == 0;
        read(command);
        if (undisturbed && !hasPlainBid && command.verb().instructs() && verdict != Verdict.CONFIRMED) {
            judgeFailure(number, given, played);
        }
        if (verdict == Verdict.NOTHING_SENT) {
            require(
                    !played.sent() || !command.verb().instructs(),
                    Rule.NOTHING_SENT_IS_TRUE,
                    number,
                    "it sent entries");
        } else {
            apply(number, given);
        }
        if (overlapping.isEmpty() && verdict == Verdict.CONFIRMED) {
            played.standing().ifPresent(standing -> judgeSuccess(number, command, standing));
        }
        if (undisturbed && (verdict == Verdict.CONFIRMED || verdict == Verdict.FAILED)) {
            played.standing().ifPresent(standing -> judgeShown(number, given, standing));
            if (command.verb() == Step.Verb.LIST && terms.isOpen()) {
                requireExplained(Rule.PAYS_WHAT_IT_MEANT, number, played);
                storedOn(command.machine()).forEach(it -> settle(it, played));
                requireExplained(Rule.NO_INSTRUCTION_VANISHES, number, played);
            }
        }
        if (undisturbed && command.verb() == Step.Verb.RESEND && terms.isOpen()) {
            storedOn(command.machine()).forEach(it -> it.resent = true);
        }
    }

    private void apply(int number, Given given) {
        Step.Command command = given.command();
        lots.replaceAll((lot, states) -> {
            Manual manual = new Manual(given, lot);
            return terms.takesNothingOn(lot) ? manual.untouched(states, number) : manual.outcomes(states, number);
        });
        if (terms.isCancelled()) {
            undergo(Step.Event.CANCEL);
        }
        if (command.verb() == Step.Verb.SET) {
            books.add(number);
        }
        if (command.fault() == Fault.ASLEEP) {
            withoutTheTime.add(command.machine());
        }
        if (given.answer().verdict() == Verdict.UNCONFIRMED
                && command.verb().instructs()
                && (!given.answer().bids().isEmpty() || given.answer().words().contains("stored"))) {
            stored.add(new Stored(number, command));
        }
    }

    /** From now on the folder may have every bid. After a sure read it has none that has surely ended. */
    private void read(Step.Command command) {
        if (command.fault() != Fault.OUTAGE && command.fault() != Fault.UNREAD) {
            Set<Step.Machine> reader = Set.of(command.machine());
            change(lot -> lot.map(
                    bid -> bid.knownTo(Bid.union(bid.knownTo(), reader)),
                    bid -> bid.is(Bid.Trait.UNSEEN)
                            ? bid.knownTo(Bid.union(bid.knownTo(), reader))
                            : command.fault().blinds() ? bid : bid.knownTo(without(bid.knownTo(), command.machine()))));
        }
    }

    private void undergo(Step.Event event) {
        switch (event) {
            case CANCEL, POSTPONE, NARROW ->
                change(lot -> lot.map(bid -> bid.with(Bid.Trait.WAITING, true), bid -> bid));
            case REVOKE, SUSPEND -> {
                change(lot -> lot.voided(true));
                stored.clear();
            }
            case DROP_NORTH -> {
                if (!terms.isCancelled()) {
                    lots.put(
                            Row.WHOLE,
                            lots.get(Row.WHOLE).stream()
                                    .map(lot -> lot.voided(false))
                                    .collect(Collectors.toSet()));
                }
            }
            case BACKUP -> {
                UnaryOperator<Bid> copied = bid -> bid.knownTo(
                        bid.knownTo().contains(Step.Machine.MAIN) ? Set.of(Step.Machine.values()) : Set.of());
                change(lot -> lot.map(copied, copied));
                stored.removeAll(storedOn(Step.Machine.OTHER));
                withoutTheTime.add(Step.Machine.OTHER);
            }
            case RESTART, SET_CLOCK, SLEW, NEXT_DAY -> withoutTheTime.add(Step.Machine.MAIN);
            case ARRIVE, CLOSE -> {}
        }
        terms.undergo(event);
    }

    private void judgeFailure(int number, Given given, Played played) {
        Step.Command command = given.command();
        boolean excused = !terms.allow(command)
                || (given.answer().verdict() == Verdict.UNCONFIRMED && command.fault() != Fault.NONE)
                || (!quiet && given.answer().verdict() != Verdict.NOTHING_SENT && hasCounted(number, given, played));
        require(excused || !isClear(given, lots::get), Rule.CLEAR_INSTRUCTION_SUCCEEDS, number, "it was not confirmed");
        if (command.verb() == Step.Verb.REPLACE
                && given.answer().verdict() == Verdict.NOTHING_SENT
                && given.answer().words().contains("was withdrawn")) {
            require(
                    excused || !isClear(given, lot -> matching(lot, played)),
                    Rule.HEARS_THE_TRUTH,
                    number,
                    "the bid stands");
        }
    }

    private boolean isClear(Given given, Function<String, Set<Lot>> states) {
        return Row.LOTS.stream().allMatch(lot -> states.apply(lot).stream().allMatch(new Manual(given, lot)::isClear));
    }

    /** If so, its failure may be a warning of some other instruction. */
    private boolean hasCounted(int number, Given given, Played played) {
        Given confirmed = new Given(
                given.command(), given.slots(), new Answer(Verdict.CONFIRMED, List.of(), ""), false, false, false);
        return Row.LOTS.stream()
                .allMatch(lot -> new Manual(confirmed, lot)
                        .outcomes(lots.get(lot), number).stream().anyMatch(matches(lot, played)));
    }

    private void judgeSuccess(int number, Step.Command command, List<Shown> standing) {
        for (Row row : command.rows()) {
            boolean stands = standing.stream()
                    .anyMatch(bid -> bid.lot().equals(row.lot()) && bid.ask().equals(row.ask()));
            require(stands || !row.ask().isPresent(), Rule.HEARS_THE_TRUTH, number, row + " does not stand");
        }
    }

    private void judgeShown(int number, Given given, List<Shown> standing) {
        List<Shown> shown = given.answer().bids();
        List<String> unlisted =
                new ArrayList<>(standing.stream().map(Shown::toString).toList());
        for (Shown bid : shown) {
            boolean isTrue = switch (bid.state()) {
                // Nobody can read the amount of a sealer's bid with no line.
                case STANDS ->
                    unlisted.remove(standing.stream()
                            .filter(it -> hasUnreadableBid
                                    && !bid.ask().isPresent()
                                    && it.slot().equals(bid.slot()))
                            .findAny()
                            .orElse(bid)
                            .toString());
                case ENDED, WAITING ->
                    standing.stream().noneMatch(it -> it.slot().equals(bid.slot()));
                case UNCONFIRMED -> true;
            };
            require(isTrue, Rule.HEARS_THE_TRUTH, number, "it shows " + bid);
        }
        if (given.command().verb() == Step.Verb.LIST && given.isConfirmed()) {
            unlisted.removeIf(bid -> isUnconfirmed(given.answer(), bid.split(" ", 2)[0]));
            require(unlisted.isEmpty(), Rule.HEARS_THE_TRUTH, number, "it does not show " + unlisted);
        }
    }

    /** Takes a folder's list at its word about one of its unconfirmed instructions. */
    private void settle(Stored instruction, Played list) {
        for (String lot : Row.LOTS) {
            Predicate<Lot> counts = state -> !state.lost().contains(instruction.step);
            boolean warns =
                    isUnconfirmed(list.answer(), lot) || !list.answer().words().isBlank();
            if (instruction.command.verb() == Step.Verb.SET) {
                // Nothing resends a book, so a list that shows the old bids with no warning says that it never counts.
                if (!warns && matching(lot, list).stream().noneMatch(counts)) {
                    keep(lot, counts.negate());
                }
            } else if (terms.allow(instruction.command)
                    && (!warns
                            || (instruction.resent
                                    && !terms.hasVoidBids()
                                    && !withoutTheTime.contains(instruction.command.machine())))) {
                keep(lot, counts);
            }
        }
    }

    private static boolean isUnconfirmed(Answer answer, String lot) {
        return answer.bids().stream().anyMatch(bid -> bid.lot().equals(lot) && bid.state() == Shown.State.UNCONFIRMED);
    }

    /** Each lot must have a state that gives what stands, and they must agree on which books have counted. */
    private void requireExplained(Rule rule, int number, Played played) {
        List<Set<Set<Integer>>> lostBooks = new ArrayList<>();
        for (String lot : Row.LOTS) {
            Set<Lot> states = matching(lot, played);
            if (states.isEmpty()) {
                List<List<String>> meant =
                        lots.get(lot).stream().map(Lot::competing).distinct().toList();
                require(
                        false,
                        rule,
                        number,
                        "on %s the manual allows %s"
                                .formatted(lot, meant.isEmpty() ? "no such answer" : "only " + meant));
            }
            lostBooks.add(states.stream()
                    .map(state -> state.lost().stream().filter(books::contains).collect(Collectors.toSet()))
                    .collect(Collectors.toSet()));
        }
        require(
                !Collections.disjoint(lostBooks.getFirst(), lostBooks.getLast()),
                rule,
                number,
                "half of a book counts");
    }

    private Set<Lot> matching(String lot, Played played) {
        return lots.get(lot).stream().filter(matches(lot, played)).collect(Collectors.toSet());
    }

    private static Predicate<Lot> matches(String lot, Played played) {
        Optional<List<String>> standing = played.standing()
                .map(bids -> bids.stream()
                        .filter(bid -> bid.lot().equals(lot))
                        .map(bid -> bid.toString().substring(lot.length() + 1))
                        .sorted()
                        .toList());
        return state -> standing.stream().allMatch(state.competing()::equals);
    }

    private List<Stored> storedOn(Step.Machine machine) {
        return stored.stream().filter(it -> it.command.machine() == machine).toList();
    }

    private void keep(String lot, Predicate<Lot> which) {
        lots.put(lot, lots.get(lot).stream().filter(which).collect(Collectors.toSet()));
    }

    private void change(UnaryOperator<Lot> change) {
        lots.replaceAll((_, states) -> states.stream().map(change).collect(Collectors.toSet()));
    }

    private void require(boolean holds, Rule rule, int step, String detail) {
        if (!holds && (!hasPlainBid || rule == Rule.HEARS_THE_TRUTH || rule == Rule.NOTHING_SENT_IS_TRUE)) {
            breaches.add(new Breach(rule, step, detail));
        }
    }

    private static Set<Step.Machine> without(Set<Step.Machine> machines, Step.Machine machine) {
        return machines.stream().filter(it -> it != machine).collect(Collectors.toSet());
    }
}
