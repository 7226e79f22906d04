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

    /** When the results of a day that needs spares are due. Rows are read more quickly once nothing is silent. */
    private static final long OVER_MS = 30_000;

    private VanishingTenth() {}

    /**
     * The log's leader is always among them.
     *
     * @param shortBy how far one shard falls below its quorum. Its machines are fenced, and every other shard keeps its
     *     quorum. None of the lost comes back, unless this is 0
     */
    public static List<Fault> faults(Day day, int shards, int shortBy, long seed) {
        int validators = day.validators();
        int slack = validators - day.threshold();
        if (shards < 1 || shards > Roster.MAX_SHARDS || slack == 0) {
            throw new IllegalArgumentException("machines can vanish from 1 to " + Roster.MAX_SHARDS
                    + " shards, each with more validators than its quorum");
        }
        if (shortBy < 0 || shortBy >= day.threshold() || (shortBy > 0 && shards == 1)) {
            throw new IllegalArgumentException(
                    "one of several shards can be 1 to %d short of its quorum".formatted(day.threshold() - 1));
        }
        Random random = new Random(seed);
        List<Integer> machines =
                new ArrayList<>(IntStream.range(0, validators * shards).boxed().toList());
        Collections.shuffle(machines.subList(1, machines.size()), random);
        int[] lost = new int[shards];
        int broken = shortBy == 0 ? 0 : random.nextInt(1, shards);
        List<Integer> fenced = machines.stream()
                .filter(machine -> shortBy > 0 && machine / validators == broken)
                .limit(slack + shortBy)
                .map(machine -> machine % validators + 1)
                .sorted()
                .toList();
        lost[broken] = fenced.size();
        Map<Integer, List<Integer>> shardsByPlace = new TreeMap<>();
        machines.stream()
                .filter(machine -> ++lost[machine / validators] <= slack)
                .limit(Math.max(1, machines.size() / 10 - fenced.size()))
                .sorted()
                .forEach(machine -> shardsByPlace
                        .computeIfAbsent(machine % validators, _ -> new ArrayList<>())
                        .add(machine / validators));
        List<Fault> faults = new ArrayList<>();
        shardsByPlace.forEach(
                (place, its) -> faults.add(new Fault(AT_MS, Fault.Action.SILENCE, List.of(), List.of(place), "", its)));
        if (fenced.isEmpty()) {
            faults.add(new Fault(BACK_MS, Fault.Action.UNSILENCE, List.of(), List.copyOf(shardsByPlace.keySet()), ""));
            return faults;
        }
        faults.add(new Fault(AT_MS, Fault.Action.FENCE, fenced, List.of(), "", List.of(broken)));
        for (Fault fault : List.copyOf(faults)) {
            faults.add(
                    new Fault(OVER_MS, Fault.Action.KILL, fault.validators(), fault.afterLeader(), "", fault.shards()));
        }
        return faults;
    }
}
