package gavel.oracle.model;

import gavel.oracle.history.Answer.Verdict;
import gavel.oracle.history.Fault;
import gavel.oracle.history.Played;
import gavel.oracle.history.Shown;
import gavel.oracle.history.Step;
import gavel.oracle.model.Breach.Rule;
import gavel.oracle.model.Course.Send;
import gavel.oracle.model.Course.Stop;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Follows a played history through every {@link World} that the {@link Manual} allows. After each step it keeps those in which
 * the answer is true and the same bids compete. A step that leaves none is a breach.
 */
public final class Judge {
    /** A world, and the first thing that was false in it. */
    private record Branch(World world, Optional<Breach> objection) {
        Branch in(World next) {
            return new Branch(next, objection);
        }
    }

    /** A command between its read and its answer. */
    private record Underway(Reading start, Course course, Branch branch) {
        List<Instruction> sending() {
            return course instanceof Send send ? send.all() : List.of();
        }
    }

    private final List<Played> history;
    private Set<World> worlds = Set.of(World.EMPTY);
    private Terms terms = Terms.FIRST;

    private Judge(List<Played> history) {
        this.history = history;
    }

    /** The first breach, if there is any. */
    public static Optional<Breach> of(List<Played> history) {
        Judge judge = new Judge(history);
        for (int step = 1; step <= history.size(); step++) {
            boolean overlaps = step < history.size()
                    && history.get(step - 1).step() instanceof Step.Command command
                    && command.fault().overlapsNext();
            Optional<Breach> breach = overlaps ? judge.take(step++, step) : judge.take(step, step);
            if (breach.isPresent()) {
                return breach;
            }
        }
        return Optional.empty();
    }

    /** Takes one step, or two that overlap. */
    private Optional<Breach> take(int first, int last) {
        Played played = history.get(last - 1);
        Terms after = played.step() instanceof Step.Event event ? terms.after(event) : terms;
        Set<Branch> branches = worlds.stream()
                .map(world -> new Branch(world, Optional.empty()))
                .flatMap(branch -> first == last ? whole(last, branch, terms) : overlap(first, branch, after))
                .distinct()
                .flatMap(branch -> branch.world.arrivals(after, false).map(branch::in))
                .collect(Collectors.toSet());
        terms = after;

        Optional<List<String>> standing = played.standing()
                .map(bids -> bids.stream().map(Shown::terms).sorted().toList());
        List<Branch> explaining = branches.stream()
                .filter(branch -> standing.stream().allMatch(competing(branch)::equals))
                .toList();
        if (explaining.isEmpty()) {
            List<String> meant = branches.stream()
                    .map(branch -> competing(branch).toString())
                    .distinct()
                    .sorted()
                    .toList();
            return Optional.of(
                    new Breach(Rule.PAYS_WHAT_IT_MEANT, last, "the manual allows only " + String.join(" or ", meant)));
        }
        worlds = explaining.stream()
                .filter(branch -> branch.objection.isEmpty())
                .map(Branch::world)
                .collect(Collectors.toSet());
        return worlds.isEmpty() ? Optional.of(summary(explaining)) : endedBidThatStands(last, played);
    }

    /** The tally's rows have no line, so each is shown with the one that its entry names. */
    private List<String> competing(Branch branch) {
        View firm = branch.world.firm(terms);
        return firm.standing().entrySet().stream()
                .map(bid -> Hearing.words(
                        firm.last(bid.getKey())
                                .flatMap(Instruction::tie)
                                .map(Tie::header)
                                .orElse(bid.getKey()),
                        bid.getValue().ask(),
                        bid.getValue()))
                .sorted()
                .toList();
    }

    /** Each world has its own objection. Those in which least is still on its way are the nearest to an explanation. */
    private static Breach summary(List<Branch> branches) {
        TreeMap<Long, List<Breach>> byPending = branches.stream()
                .collect(Collectors.groupingBy(
                        branch -> branch.world.such((_, at) -> !at.arrived()).count(),
                        TreeMap::new,
                        Collectors.mapping(branch -> branch.objection.orElseThrow(), Collectors.toList())));
        List<Breach> nearest = byPending.firstEntry().getValue().stream()
                .distinct()
                .sorted(Comparator.comparingInt(Breach::step)
                        .thenComparing(Breach::rule)
                        .thenComparing(Breach::detail))
                .toList();
        Breach first = nearest.getFirst();
        return new Breach(
                first.rule(),
                first.step(),
                nearest.stream()
                        .filter(it -> it.step() == first.step())
                        .map(Breach::detail)
                        .collect(Collectors.joining(", or else ")));
    }

    private static Optional<Breach> endedBidThatStands(int step, Played played) {
        boolean isSure = played.step() instanceof Step.Command command
                && command.fault().isFair()
                && !command.via().staysUp();
        return played.answer().bids().stream()
                .filter(bid -> isSure && bid.state() == Shown.State.ENDED)
                .filter(bid -> played.standing().orElse(List.of()).stream()
                        .anyMatch(it -> it.slot().equals(bid.slot())))
                .map(bid -> new Breach(Rule.HEARS_THE_TRUTH, step, "it shows " + bid))
                .findFirst();
    }

    private Stream<Branch> whole(int step, Branch branch, Terms at) {
        if (history.get(step - 1).step() instanceof Step.Event event) {
            return undergo(event, branch.world, at).map(branch::in);
        }
        return begin(given(step), branch, at).flatMap(underway -> end(underway, at));
    }

    /** The first command is dated first. It may end before the next step, read before it and end after it, or read after it. */
    private Stream<Branch> overlap(int first, Branch branch, Terms after) {
        Given given = given(first);
        Fault fault = given.fault();
        boolean mayEndFirst =
                fault.sleeps() || given.played().endedNs() <= history.get(first).startedNs();
        boolean mayReadFirst = fault.sleeps() || fault == Fault.STALLED_ENTRIES || given.mayAskNothing();
        Stream<Branch> before =
                whole(first, branch, terms).filter(_ -> mayEndFirst).flatMap(next -> whole(first + 1, next, terms));
        Stream<Branch> around = begin(given, branch, terms)
                .filter(_ -> mayReadFirst)
                .flatMap(it -> whole(first + 1, it.branch, terms).map(next -> new Underway(it.start, it.course, next)))
                .flatMap(underway -> end(underway, after));
        Stream<Branch> behind = whole(first + 1, branch, terms).flatMap(next -> late(given, next, after));
        return Stream.of(before, around, behind).flatMap(branches -> branches);
    }

    /** A command that an order overtakes may have chosen its listing or its key before. A program that stays up has its listing. */
    private Stream<Branch> late(Given given, Branch branch, Terms after) {
        boolean isRelisted = after.listing() > terms.listing();
        Stream<Terms> heard = Stream.concat(
                Stream.of(terms.after(Step.Event.CANCEL)).filter(_ -> isRelisted),
                Stream.of(after)
                        .filter(_ -> !(isRelisted && given.command().via().staysUp())));
        Stream<Underway> refused = Stream.of(new Underway(
                        new Reading(given, branch.world, after),
                        Stop.REFUSED,
                        branch.in(stopping(given, branch.world, terms))))
                .filter(_ -> after.bars() > terms.bars());
        return Stream.concat(heard.flatMap(at -> begin(given, branch, at)), refused)
                .flatMap(underway -> end(underway, underway.start.terms()));
    }

    private static Stream<Underway> begin(Given given, Branch branch, Terms at) {
        return branch.world.arrivals(at, false).flatMap(world -> {
            Reading reading = new Reading(given, world, at);
            return new Manual(reading).courses().map(course -> {
                World next = switch (course) {
                    case Send send ->
                        world.storing(send.sealed(), given.folders()).change(send.all(), it -> it.withSenders(1));
                    case Stop stop
                    when stop == Stop.NO_QUORUM && (given.fault().tellsTheTime() || given.mayAskNothing()) ->
                        stopping(given, world, at);
                    case Stop stop when stop == Stop.REFUSED -> turnedAway(given, world, at);
                    case Stop _ -> world;
                };
                return new Underway(reading, course, branch.in(next));
            });
        });
    }

    /** If "the cancellation turned this folder's book away", that is its last word, as an unconfirmed one is. */
    private static World turnedAway(Given given, World world, Terms at) {
        boolean isBehind = given.command().via() == Step.Via.BEHIND && at.listing() > 0;
        return given.answer().words().contains("book was not set") && (isBehind || at.stage() == Terms.Stage.CANCELLED)
                ? world.storing(List.of(given.book(isBehind ? at.earlier() : at)), given.folders())
                : world;
    }

    /** A book that is not set may have sent its rows. */
    private static World stopping(Given given, World world, Terms at) {
        return given.verb().setsBook() ? world.storing(List.of(given.book(at).stopped()), Set.of()) : world;
    }

    /** A program that stays up may go on sending. Otherwise "no other command sends it". */
    private static Stream<Branch> end(Underway underway, Terms at) {
        Given given = underway.start.given();
        Verdict verdict = given.answer().verdict();
        boolean isDone = verdict == Verdict.CONFIRMED || verdict == Verdict.FAILED;
        int leaving = given.command().via().staysUp() && !isDone ? 0 : 1;
        return underway.branch
                .world
                .arrivals(at, false)
                .map(world -> world.change(underway.sending(), it -> it.withSenders(-leaving)))
                .flatMap(world -> afterRefusals(underway, world, at))
                .map(world -> new Branch(
                        world,
                        underway.branch.objection.or(() ->
                                Hearing.objection(underway.start, underway.course, new Reading(given, world, at)))));
    }

    /** What the listing no longer takes may be refused, or stay unconfirmed as its folder's last word. */
    private static Stream<World> afterRefusals(Underway underway, World world, Terms at) {
        List<Instruction> untaken = underway.sending().stream()
                .filter(it -> !world.hasArrived(it) && !at.takes(it))
                .toList();
        return untaken.isEmpty() ? Stream.of(world) : Stream.of(world, world.refusing(untaken::contains));
    }

    private static Stream<World> undergo(Step.Event event, World world, Terms at) {
        Terms after = at.after(event);
        return world.arrivals(at, event == Step.Event.ARRIVE).flatMap(next -> switch (event) {
            case BACKUP -> Stream.of(next.restored());
            // What has not arrived may yet be refused for it.
            case DROP_NORTH, REVOKE, SUSPEND ->
                Stream.of(next, next.refusing(it -> !next.hasArrived(it) && at.takes(it) && !after.takes(it)));
            default -> Stream.of(next);
        });
    }

    private Given given(int step) {
        Played played = history.get(step - 1);
        Step.Command command = (Step.Command) played.step();
        boolean mayHaveHeardLate = history.subList(command.via().staysUp() ? 0 : step - 1, step).stream()
                .anyMatch(it -> it.step() instanceof Step.Command earlier
                        && earlier.machine() == command.machine()
                        && (earlier.fault().delay().isPositive()
                                || earlier.fault().overlapsNext()));
        return new Given(step, command, played, mayHaveHeardLate);
    }
}
