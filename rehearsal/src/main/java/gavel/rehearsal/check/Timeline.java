package gavel.rehearsal.check;

import gavel.rehearsal.workload.Conditions;
import gavel.rehearsal.workload.Day;
import gavel.rehearsal.workload.Fault;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a day's faults allow and what they leave promised: when there was a quorum, and whose clocks were right. The
 * faults are the ones that were applied, with validators named by number.
 */
public final class Timeline {
    /** The time that results may take once there is a quorum. */
    static final long RESULTS_WITHIN_MS = 30_000;

    private final Day day;
    private final List<Fault> faults;
    private final NavigableMap<Long, State> states = new TreeMap<>();

    /**
     * The cluster from one moment until the next change.
     *
     * @param honestQuorum honest validators, at least a quorum with the spares, that reach each other and know the close has passed
     * @param couldOpen whether any quorum, liars included, reaches each other after the close
     * @param takesBids whether a quorum of honest validators reach each other, and have yet to see the close
     */
    private record State(Set<Integer> running, Set<Integer> honestQuorum, boolean couldOpen, boolean takesBids) {}

    public Timeline(Day day, List<Fault> faults) {
        this.day = day;
        this.faults = faults;
        states.put(Long.MIN_VALUE, stateAt(Long.MIN_VALUE / 2));
        states.put(0L, stateAt(0));
        for (Fault fault : faults) {
            states.put(fault.atMs(), stateAt(fault.atMs()));
            if (fault.action() == Fault.Action.SKEW) {
                states.put(-fault.number(), stateAt(-fault.number()));
            }
        }
    }

    /** The validators whose first process, which serves results, is not killed, paused or silent after the last fault. */
    public Set<Integer> runningAtEnd() {
        return states.lastEntry().getValue().running();
    }

    public Set<Integer> liars() {
        return named(Fault.Action.LIE);
    }

    /** Whether a liar makes bids of its own, which are revealed with no account. */
    boolean hasJunk() {
        return faults.stream()
                .anyMatch(fault ->
                        fault.action() == Fault.Action.LIE && fault.value().equals("fill_lane"));
    }

    boolean calm() {
        return faults.isEmpty();
    }

    /** Whether a quorum was honest and untouched by any fault. */
    boolean hadSteadyQuorum() {
        return shards().allMatch(shard -> {
            long touched = faults.stream()
                    .filter(fault -> fault.reaches(shard) && !fault.action().isByStrangers())
                    .flatMap(fault -> fault.validators().stream())
                    .distinct()
                    .count();
            return day.validators() - touched >= day.threshold();
        });
    }

    /** Whether an honest quorum was there to take bids all through a span before the close. */
    boolean tookBids(long fromMs, long toMs) {
        return toMs <= 0
                && states.subMap(states.floorKey(fromMs), toMs).values().stream()
                        .allMatch(State::takesBids);
    }

    /** How far a stamp, or the end of bidding, can be from true time. A few wrong clocks cannot move either. */
    long clockErrorMs() {
        Set<Integer> wrong = named(Fault.Action.SKEW);
        wrong.addAll(liars());
        return wrong.size() <= day.toleratedLiars()
                ? 0
                : faults.stream()
                        .filter(fault -> fault.action() == Fault.Action.SKEW)
                        .mapToLong(fault -> Math.abs(fault.number()))
                        .max()
                        .orElse(0);
    }

    /** The first moment at which anything could be opened. */
    OptionalLong firstOpeningMs() {
        return states.entrySet().stream()
                .filter(state -> state.getValue().couldOpen())
                .mapToLong(Map.Entry::getKey)
                .findFirst();
    }

    /** The close, or the latest return of the quorum before {@code atMs}. */
    long quorumSinceMs(long atMs) {
        long since = 0;
        boolean had = true;
        for (Map.Entry<Long, State> state :
                states.subMap(0L, true, Math.max(0, atMs), true).entrySet()) {
            boolean has = !state.getValue().honestQuorum().isEmpty();
            since = has && !had ? state.getKey() : since;
            had = has;
        }
        return since;
    }

    /** When results are due from the cluster, if that is before the day ends. */
    OptionalLong resultsDueMs() {
        return dueMs(quorum -> !quorum.isEmpty());
    }

    /** When results are due from one validator, if that is before the day ends. */
    OptionalLong resultsDueMs(int validator) {
        return dueMs(quorum -> quorum.contains(validator));
    }

    private OptionalLong dueMs(Predicate<Set<Integer>> counts) {
        long dueMs = Long.MAX_VALUE;
        for (Map.Entry<Long, State> state : states.tailMap(0L, true).entrySet()) {
            if (dueMs <= state.getKey()) {
                break;
            }
            dueMs = counts.test(state.getValue().honestQuorum())
                    ? Math.min(dueMs, state.getKey() + RESULTS_WITHIN_MS)
                    : Long.MAX_VALUE;
        }
        return dueMs <= day.endsMs() ? OptionalLong.of(dueMs) : OptionalLong.empty();
    }

    private Set<Integer> named(Fault.Action action) {
        return faults.stream()
                .filter(fault -> fault.action() == action)
                .flatMap(fault -> fault.validators().stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** The first shard and those with faults of their own. Those only take processes away, so no other shard is worse off. */
    private Stream<Integer> shards() {
        return Stream.concat(Stream.of(0), faults.stream().flatMap(fault -> fault.shards().stream()))
                .distinct();
    }

    /** The first shard's state, except that results are due only while every shard has a quorum. */
    private State stateAt(long atMs) {
        State first = stateAt(atMs, 0);
        boolean everywhere =
                shards().noneMatch(shard -> stateAt(atMs, shard).honestQuorum().isEmpty());
        return new State(
                first.running(),
                everywhere ? first.honestQuorum() : Set.of(),
                first.couldOpen(),
                shards().allMatch(shard -> stateAt(atMs, shard).takesBids()));
    }

    private State stateAt(long atMs, int shard) {
        Conditions conditions = new Conditions(day.validators());
        faults.stream()
                .filter(fault -> fault.atMs() <= atMs && fault.reaches(shard))
                .forEach(conditions::apply);
        Set<Integer> running = IntStream.rangeClosed(1, day.validators())
                .filter(conditions::running)
                .boxed()
                .collect(Collectors.toCollection(TreeSet::new));
        Set<Integer> honestQuorum = Set.of();
        boolean couldOpen = false;
        boolean takesBids = false;
        for (int member : running) {
            Set<Integer> side = new HashSet<>(running);
            side.removeAll(conditions.cutOffFrom(member));
            takesBids |= side.stream()
                            .filter(validator ->
                                    conditions.lies(validator).isEmpty() && atMs + conditions.skewMs(validator) < 0)
                            .count()
                    >= day.threshold();
            side.removeIf(validator -> conditions.lies(validator).isEmpty() && atMs + conditions.skewMs(validator) < 0);
            // Spares come too late to be counted on for bids, but the results are due as if they had come at once.
            int needed = day.threshold() - (atMs < 0 ? 0 : conditions.spares());
            couldOpen |= side.size() >= needed;
            side.removeIf(validator -> !conditions.lies(validator).isEmpty());
            honestQuorum = side.size() >= needed ? side : honestQuorum;
        }
        return new State(running, honestQuorum, couldOpen, takesBids);
    }
}
