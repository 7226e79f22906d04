package gavel.record;

import static gavel.rehearsal.workload.Fault.Action.HEAL;
import static gavel.rehearsal.workload.Fault.Action.ISOLATE;
import static gavel.rehearsal.workload.Fault.Action.KILL;
import static gavel.rehearsal.workload.Fault.Action.PAUSE;
import static gavel.rehearsal.workload.Fault.Action.RESUME;
import static gavel.rehearsal.workload.Fault.Action.ROLLBACK;
import static gavel.rehearsal.workload.Fault.Action.SNAPSHOT;
import static gavel.rehearsal.workload.Fault.Action.START;
import static gavel.rehearsal.workload.Fault.Action.WIPE;

import gavel.rehearsal.workload.Fault;
import gavel.rehearsal.workload.Fault.Action;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * A seed's faults for 7 validators with a quorum of 5. Two lose a disk, which is all that the fault model allows.
 *
 * @param quorumMs when a quorum that is lost at the close comes back, and otherwise 0
 */
record Schedule(List<Fault> faults, long quorumMs) {
    static final long OPENS_MS = -80_000;

    /** Some validators suffer the first action, and {@code forMs} later the others. */
    private record Episode(int validators, long forMs, List<Action> actions) {
        Episode(int validators, long forMs, Action... actions) {
            this(validators, forMs, List.of(actions));
        }
    }

    private static final List<Episode> DURING = List.of(
            new Episode(2, 2_000, KILL, START),
            new Episode(3, 1_000, KILL, START),
            new Episode(2, 5_000, PAUSE, RESUME),
            new Episode(3, 6_000, PAUSE, RESUME),
            new Episode(3, 6_000, ISOLATE, HEAL),
            new Episode(1, 500, KILL, WIPE, START),
            new Episode(1, 500, KILL, ROLLBACK, START));

    private static final List<Episode> AT_THE_CLOSE = List.of(
            new Episode(2, 12_000, KILL, START),
            new Episode(3, 12_000, PAUSE, RESUME),
            new Episode(7, 4_000, KILL, START),
            new Episode(3, 8_000, ISOLATE, HEAL));

    static Schedule of(long seed) {
        Random random = new Random(seed);
        List<Integer> validators = new ArrayList<>(List.of(1, 2, 3, 4, 5, 6, 7));
        List<Fault> faults =
                new ArrayList<>(List.of(new Fault(OPENS_MS + 4_000, SNAPSHOT, List.copyOf(validators), List.of(), "")));
        List<Episode> episodes = new ArrayList<>(DURING);
        Collections.shuffle(episodes, random);
        Episode last = AT_THE_CLOSE.get(Math.floorMod(seed, AT_THE_CLOSE.size()));
        episodes.add(last);
        for (int i = 0; i < episodes.size(); i++) {
            Episode episode = episodes.get(i);
            long atMs = i < DURING.size()
                    ? OPENS_MS + 6_000 + 9_000L * i + random.nextInt(2_000)
                    : -50 - random.nextInt(600);
            Collections.shuffle(validators, random);
            List<Integer> victims = List.copyOf(validators.subList(0, episode.validators));
            for (Action action : episode.actions) {
                faults.add(new Fault(
                        action == episode.actions.getFirst() ? atMs : atMs + episode.forMs,
                        action,
                        victims,
                        List.of(),
                        ""));
            }
        }
        return new Schedule(faults, last.validators > 2 ? faults.getLast().atMs() : 0);
    }
}
