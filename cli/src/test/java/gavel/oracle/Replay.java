package gavel.oracle;

import gavel.cli.RealGround;
import gavel.oracle.history.Answer.Verdict;
import gavel.oracle.history.Fault;
import gavel.oracle.history.Played;
import gavel.oracle.history.Shown;
import gavel.oracle.history.Step;
import gavel.oracle.history.Step.Command;
import gavel.oracle.history.Step.Verb;
import gavel.oracle.history.Step.Via;
import gavel.oracle.model.Judge;
import gavel.oracle.play.Performance;
import gavel.oracle.play.Scratch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Replays generated histories on real validators, with each command through any interface that can give it. It takes only those
 * that pass in memory, so a failure here is an interface's own, or shows that the paper validators differ from real ones.
 */
final class Replay {
    private static final String CALM =
            "curves references several lines slots books puts two_machines postponements bars";

    /** A desk would resend at a moment of its own, so these go through the command line alone. */
    private static final String STORMY = "references books two_machines outages failed_reads late_entries";

    private Replay() {}

    /** Takes the first seed and the number of histories. */
    static void main(String[] args) throws Exception {
        // The validators' threads would otherwise outlive a failure.
        Thread.currentThread().setUncaughtExceptionHandler((_, error) -> {
            error.printStackTrace(System.out);
            System.exit(1);
        });
        Map<Via, Integer> given = new EnumMap<>(Via.class);
        long first = Long.parseLong(args[0]);
        for (long seed = first; seed < first + Long.parseLong(args[1]); seed++) {
            boolean calm = seed % 3 > 0;
            List<Step> history = Generator.history(Feature.parse(calm ? CALM : STORMY), seed);
            List<Played> rehearsed =
                    Oracle.play(history.stream().map(Replay::inRealTime).toList());
            if (Judge.of(rehearsed).isEmpty()) {
                List<Played> played =
                        play(mixed(rehearsed, calm ? List.of(Via.values()) : List.of(Via.COMMAND, Via.FILE), given));
                Judge.of(played).ifPresent(breach -> {
                    System.out.println(Oracle.transcript(played) + breach);
                    System.exit(1);
                });
            }
        }
        System.out.println("Every history passed on real validators. Instructions given: " + given);
        System.exit(0);
    }

    /** Real validators have the faults that last for a whole command. */
    private static Step inRealTime(Step step) {
        if (!(step instanceof Command it)) {
            return step;
        }
        Fault fault = switch (it.fault()) {
            case BRIEF_OUTAGE -> Fault.OUTAGE;
            case ONLY_TIME -> Fault.LATE_READ;
            default -> it.fault();
        };
        return new Command(it.machine(), it.via(), fault, it.verb(), it.rows());
    }

    private static List<Played> play(List<Step> history) throws Exception {
        try (Scratch folder = new Scratch();
                RealGround ground = new RealGround(folder.path().resolve("cluster"))) {
            return Performance.play(ground, history);
        }
    }

    /** Each instruction takes the interface that has given the fewest. */
    private static List<Step> mixed(List<Played> rehearsed, List<Via> interfaces, Map<Via, Integer> given) {
        List<Step> mixed = new ArrayList<>();
        Optional<List<Shown>> before = Optional.of(List.of());
        for (Played played : rehearsed) {
            Step step = played.step();
            boolean changes = played.answer().verdict() == Verdict.CONFIRMED
                    && !played.standing().equals(before);
            before = played.standing();
            if (step instanceof Command it) {
                boolean closed = mixed.contains(Step.Event.CLOSE);
                List<Via> able = interfaces.stream()
                        .filter(via -> canGive(via, it, closed, changes))
                        .toList();
                Via via = it.verb().instructs()
                        ? Collections.min(able, Comparator.comparing(some -> given.getOrDefault(some, 0)))
                        : able.get(mixed.size() % able.size());
                given.merge(via, it.verb().instructs() ? 1 : 0, Integer::sum);
                mixed.add(new Command(it.machine(), via, it.fault(), it.verb(), it.rows()));
            } else {
                mixed.add(step);
            }
        }
        return mixed;
    }

    /** @param changes whether it passed the manual's checks and changed a bid, since TypeScript has none of those checks */
    private static boolean canGive(Via via, Command command, boolean closed, boolean changes) {
        boolean setsOrLists = command.verb() == Verb.SET || command.verb() == Verb.LIST;
        boolean isOneLine = command.rows().size() == 1
                && command.rows().getFirst().line() > 0
                && command.rows().getFirst().reference().isEmpty();
        return switch (via) {
            case COMMAND, FILE, JAVA -> true;
            case DESK -> command.verb() != Verb.RESEND;
            case SEALER, BEHIND -> false;
            case PYTHON -> setsOrLists || command.verb().puts() || command.verb() == Verb.SET_BORDER;
            case TYPESCRIPT ->
                !closed
                        && (changes || command.verb() == Verb.LIST)
                        && (setsOrLists
                                || (isOneLine && (command.verb() == Verb.PLACE || command.verb() == Verb.WITHDRAW)));
        };
    }
}
