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
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/**
 * A seed's faults for 7 validators with a quorum of 5. Two lose a disk, which is all that the fault model allows.
 *
 * @param quorumMs when a quorum that is lost at the close comes back, and otherwise 0
 */
record Schedule(List<Fault> faults, Optional<Takeover> takeover, long quorumMs) {
    static final long OPENS_MS = -80_000;

    /** How a spare gets its place. Where the old machine is said to be off, it is only paused, and wakes later. */
    enum Way {
        SAID_GONE,
        FENCED,
        HANDED_OVER,
        SAID_GONE_NEAR_THE_CLOSE
    }

    record Takeover(Way way, int validator, long atMs) {
        private static final long PAUSED_MS = 16_000;

        boolean overlaps(long fromMs, long forMs) {
            return fromMs <= atMs + PAUSED_MS && fromMs + forMs >= atMs;
        }
    }

    /** Some validators suffer the first action, and {@code forMs} later the others. */
    private record Episode(int validators, long forMs, List<Action> actions) {
        Episode(int validators, long forMs, Action... actions) {
            this(validators, forMs, List.of(actions));
        }
    }

    private record Turn(Episode episode, long atMs, List<Integer> victims) {
        boolean has(Action action) {
            return episode.actions.contains(action);
        }

        Turn without(int validator) {
            return new Turn(
                    episode,
                    atMs,
                    victims.stream().filter(it -> it != validator).toList());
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
        List<Turn> turns = new ArrayList<>();
        for (int i = 0; i < episodes.size(); i++) {
            long atMs = i < DURING.size()
                    ? OPENS_MS + 6_000 + 9_000L * i + random.nextInt(2_000)
                    : -50 - random.nextInt(600);
            Collections.shuffle(validators, random);
            turns.add(new Turn(episodes.get(i), atMs, List.copyOf(validators.subList(0, episodes.get(i).validators))));
        }
        Optional<Takeover> takeover = seed / 4 % 2 == 0
                ? Optional.empty()
                : Optional.of(replaceTheWipe(turns, Way.values()[Math.floorMod(seed, 4)]));
        for (Turn turn : turns) {
            for (Action action : turn.episode.actions) {
                // These are the old machine's alone, so that the spare can act.
                boolean sparesTheSpare = takeover.isPresent() && action == PAUSE && turn.atMs == takeover.get().atMs;
                faults.add(new Fault(
                        action == turn.episode.actions.getFirst() ? turn.atMs : turn.atMs + turn.episode.forMs,
                        action,
                        turn.victims,
                        List.of(),
                        "",
                        sparesTheSpare ? List.of(0) : List.of()));
            }
        }
        faults.sort(Comparator.comparingLong(Fault::atMs));
        // A fenced machine's spare must bring the quorum back, so the result is due as if it had never been lost.
        boolean waits = turns.getLast().victims.size() > 2
                && takeover.filter(it -> it.way == Way.FENCED).isEmpty();
        return new Schedule(faults, takeover, waits ? turns.getLast().atMs + last.forMs : 0);
    }

    /** A spare has an empty disk, so it takes the wiped one's place in the fault model. */
    private static Takeover replaceTheWipe(List<Turn> turns, Way way) {
        Turn wipe = turns.stream().filter(turn -> turn.has(WIPE)).findFirst().orElseThrow();
        turns.remove(wipe);
        Turn close = turns.getLast();
        if (way == Way.FENCED) {
            return new Takeover(way, Collections.min(close.victims), close.atMs);
        }
        long atMs = way == Way.SAID_GONE_NEAR_THE_CLOSE ? close.atMs - Takeover.PAUSED_MS - 500 : wipe.atMs;
        Takeover takeover = new Takeover(way, wipe.victims.getFirst(), atMs);
        turns.replaceAll(turn -> turn.has(ROLLBACK) || takeover.overlaps(turn.atMs, turn.episode.forMs)
                ? turn.without(takeover.validator)
                : turn);
        if (way != Way.HANDED_OVER) {
            turns.addFirst(new Turn(new Episode(1, Takeover.PAUSED_MS, PAUSE, RESUME), atMs, wipe.victims));
        }
        return takeover;
    }
}
