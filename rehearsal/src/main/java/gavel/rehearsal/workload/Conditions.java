package gavel.rehearsal.workload;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What the faults so far have left in force on each validator. */
public final class Conditions {
    private final int validators;
    private final Set<Integer> killed = new HashSet<>();
    private final Set<Integer> paused = new HashSet<>();
    private final List<List<Integer>> partitions = new ArrayList<>();
    private final Map<Integer, Long> skewsMs = new HashMap<>();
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
            case START -> named.forEach(killed::remove);
            case PAUSE -> named.stream().filter(this::running).forEach(paused::add);
            case RESUME -> named.forEach(paused::remove);
            case ISOLATE -> partitions.add(named);
            case HEAL -> partitions.clear();
            case SKEW -> named.forEach(validator -> skewsMs.put(validator, fault.number()));
            case LIE ->
                named.forEach(validator ->
                        lies.computeIfAbsent(validator, _ -> new TreeSet<>()).add(fault.value()));
            case WIPE, SNAPSHOT, ROLLBACK, SLOW -> {}
        }
    }

    public boolean running(int validator) {
        return !killed.contains(validator) && !paused.contains(validator);
    }

    public Set<Integer> cutOffFrom(int validator) {
        return IntStream.rangeClosed(1, validators)
                .filter(other -> partitions.stream().anyMatch(side -> side.contains(validator) != side.contains(other)))
                .boxed()
                .collect(Collectors.toSet());
    }

    public long skewMs(int validator) {
        return skewsMs.getOrDefault(validator, 0L);
    }

    public Set<String> lies(int validator) {
        return Set.copyOf(lies.getOrDefault(validator, Set.of()));
    }
}
