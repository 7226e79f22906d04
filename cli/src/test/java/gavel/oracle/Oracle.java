package gavel.oracle;

import gavel.oracle.history.Played;
import gavel.oracle.history.Stage;
import gavel.oracle.history.Step;
import gavel.oracle.model.Breach;
import gavel.oracle.model.Judge;
import gavel.oracle.paper.PaperStage;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The two questions that are put to a history, which is played in memory. */
enum Oracle {
    /** Does the trader pay what it meant, and hear only what is true? */
    MONEY,
    /** Is all that leaves its machines the same with other amounts? */
    SECRECY;

    private static final Stage STAGE = PaperStage.load();

    record Finding(List<Step> history, List<Played> played, Breach breach) {
        @Override
        public String toString() {
            return transcript(played) + breach;
        }
    }

    static Oracle named(String question) {
        return valueOf(question.toUpperCase(Locale.ROOT));
    }

    static List<Played> play(List<Step> history) {
        try {
            return STAGE.play(history);
        } catch (RuntimeException e) {
            throw new IllegalStateException("this history could not be played: " + history, e);
        }
    }

    static String transcript(List<Played> played) {
        return played.stream().map(step -> step + "\n").collect(Collectors.joining());
    }

    Optional<Finding> examine(List<Step> history) {
        List<Played> played = play(history);
        Optional<Breach> breach = this == MONEY ? Judge.of(played) : Twin.compare(played, play(Twin.of(history)));
        return breach.map(it -> new Finding(history, played, it));
    }

    /** The least history that breaks the same rule. */
    Finding shrink(Finding finding) {
        Predicate<List<Step>> fails = history -> examine(history)
                .filter(it -> it.breach.rule() == finding.breach.rule())
                .isPresent();
        return examine(Shrinker.shrink(finding.history, finding.breach.step(), fails))
                .orElseThrow();
    }

    /** What the generated histories with these seeds break, shrunk. */
    Stream<Finding> search(Set<Feature> features, LongStream seeds) {
        return seeds.mapToObj(seed -> examine(Generator.history(features, seed)))
                .flatMap(Optional::stream)
                .map(this::shrink);
    }
}
