package gavel.rehearsal.workload;

import gavel.node.watch.Vacancies;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the faults so far have left in force on each validator. */
public final class Conditions {
    private final int validators;
    private final Set<Integer> killed = new HashSet<>();
    private final Set<Integer> fenced = new HashSet<>();
    private final Set<Integer> paused = new HashSet<>();
    private final List<List<Integer>> muted = new ArrayList<>();
    private final List<List<Integer>> deafened = new ArrayList<>();
    private final List<List<Integer>> hangs = new ArrayList<>();
    private final Set<Integer> silenced = new HashSet<>();
    private final List<Fault> forgettings = new ArrayList<>();
    private final Map<Integer, Long> skewsMs = new HashMap<>();
    private final Map<Integer, Long> extraSyncMs = new HashMap<>();
    private final Map<Integer, Long> lostIn1000 = new HashMap<>();
    private final Map<Integer, Set<String>> lies = new HashMap<>();

    public Conditions(int validators) {
        this.validators = validators;
    }

    /** Applies a fault that names its validators by number. */
    public void apply(Fault fault) {
        List<Integer> named = fault.validators();
        switch (fault.action()) {
            case KILL -> {
                killed.addAll(named);
                named.forEach(paused::remove);
            }
            case FENCE -> fenced.addAll(named);
            case START -> named.forEach(killed::remove);
            case PAUSE ->
                named.stream().filter(validator -> !killed.contains(validator)).forEach(paused::add);
            case RESUME -> named.forEach(paused::remove);
            case ISOLATE -> {
                muted.add(named);
                deafened.add(named);
            }
            case MUTE -> muted.add(named);
            case DEAFEN -> deafened.add(named);
            case HANG -> hangs.add(named);
            case HEAL -> {
                muted.clear();
                deafened.clear();
                hangs.clear();
            }
            case SILENCE -> silenced.addAll(named);
            case UNSILENCE -> named.forEach(silenced::remove);
            case FORGET -> forgettings.add(fault);
            case SKEW -> named.forEach(validator -> skewsMs.put(validator, fault.number()));
            case SLOW_DISK -> named.forEach(validator -> extraSyncMs.put(validator, fault.number()));
            case LOSE -> named.forEach(validator -> lostIn1000.put(validator, fault.number()));
            case LIE ->
                named.forEach(validator ->
                        lies.computeIfAbsent(validator, _ -> new TreeSet<>()).add(fault.value()));
            case WIPE, SNAPSHOT, ROLLBACK, SLOW, IDLE, DRIP, REDIAL, READ_SHARES -> {}
        }
    }

    public boolean running(int validator) {
        return !killed.contains(validator)
                && !fenced.contains(validator)
                && !paused.contains(validator)
                && !silent(validator);
    }

    /** How many of the fenced machines can have a spare in their place. */
    public int spares() {
        return Math.min(fenced.size(), Vacancies.IN_A_SHARD);
    }

    public boolean silent(int validator) {
        return silenced.contains(validator);
    }

    /** Those that it cannot both hear and be heard by. */
    public Set<Integer> cutOffFrom(int validator) {
        return across(Stream.of(muted, deafened, hangs).flatMap(List::stream).toList(), validator);
    }

    /** Those whose messages are dropped on their way to it. */
    public Set<Integer> unheardBy(int validator) {
        return across(
                Stream.concat(
                                muted.stream().filter(side -> !side.contains(validator)),
                                deafened.stream().filter(side -> side.contains(validator)))
                        .toList(),
                validator);
    }

    public Set<Integer> hungFrom(int validator) {
        return across(hangs, validator);
    }

    private Set<Integer> across(List<List<Integer>> sides, int validator) {
        return IntStream.rangeClosed(1, validators)
                .filter(other -> sides.stream().anyMatch(side -> side.contains(validator) != side.contains(other)))
                .boxed()
                .collect(Collectors.toSet());
    }

    /** The value of each {@code forget} that has named it. */
    public List<Long> forgettingsMs(int validator) {
        return forgettings.stream()
                .filter(fault -> fault.validators().contains(validator))
                .map(Fault::number)
                .toList();
    }

    public long extraSyncMs(int validator) {
        return extraSyncMs.getOrDefault(validator, 0L);
    }

    public long lostIn1000(int validator) {
        return lostIn1000.getOrDefault(validator, 0L);
    }

    public long skewMs(int validator) {
        return skewsMs.getOrDefault(validator, 0L);
    }

    public Set<String> lies(int validator) {
        return Set.copyOf(lies.getOrDefault(validator, Set.of()));
    }
}
