package gavel.rehearsal.workload;

import gavel.protocol.Roster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The faults by which a tenth of a cluster's machines, drawn at random, fall silent at the peak. */
public final class VanishingTenth {
    private static final long AT_MS = -1_000;

    /** Long after the results, and so that their rows can be read quickly. */
    private static final long BACK_MS = 15_000;

    private VanishingTenth() {}

    /** The log's leader is always among them, and every shard keeps its quorum. */
    public static List<Fault> faults(Day day, int shards, long seed) {
        int validators = day.validators();
        int spare = validators - day.threshold();
        if (shards < 1 || shards > Roster.MAX_SHARDS || spare == 0) {
            throw new IllegalArgumentException("machines can vanish from 1 to " + Roster.MAX_SHARDS
                    + " shards, each with more validators than its quorum");
        }
        List<Integer> machines =
                new ArrayList<>(IntStream.range(0, validators * shards).boxed().toList());
        Collections.shuffle(machines.subList(1, machines.size()), new Random(seed));
        int[] lost = new int[shards];
        Map<Integer, List<Integer>> shardsByPlace = new TreeMap<>();
        machines.stream()
                .filter(machine -> ++lost[machine / validators] <= spare)
                .limit(Math.max(1, machines.size() / 10))
                .sorted()
                .forEach(machine -> shardsByPlace
                        .computeIfAbsent(machine % validators, _ -> new ArrayList<>())
                        .add(machine / validators));
        List<Fault> faults = new ArrayList<>();
        shardsByPlace.forEach(
                (place, its) -> faults.add(new Fault(AT_MS, Fault.Action.SILENCE, List.of(), List.of(place), "", its)));
        faults.add(new Fault(BACK_MS, Fault.Action.UNSILENCE, List.of(), List.copyOf(shardsByPlace.keySet()), ""));
        return faults;
    }
}
