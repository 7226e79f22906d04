package gavel.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.oracle.history.Answer;
import gavel.oracle.history.Played;
import gavel.oracle.history.Shown;
import gavel.oracle.history.Step;
import gavel.oracle.model.Judge;
import java.util.List;
import java.util.stream.Stream;

/** Plays a written history in memory. docs/oracle.md has its words. */
final class Transcript {
    private static final String STANDS = "stands ";
    private static final String EXITS = "exits ";

    private Transcript() {}

    /**
     * The history must break no rule. A line "exits 2" must be true of the step before it. One such as "stands north 50, DE 20x60" or
     * "stands nothing" gives all that competes after that step.
     */
    static List<Played> check(String transcript) {
        List<Played> played = Oracle.play(steps(transcript));
        String told = Oracle.transcript(played);
        assertThat(Judge.of(played)).as(told).isEmpty();
        int steps = 0;
        for (String line : lines(transcript).toList()) {
            if (line.startsWith(EXITS)) {
                Answer answer = played.get(steps - 1).answer();
                assertThat(EXITS + answer.exit().orElse(answer.verdict().ordinal()))
                        .as(told)
                        .isEqualTo(line);
            } else if (line.startsWith(STANDS)) {
                assertThat(played.get(steps - 1).standing().orElseThrow())
                        .as(told)
                        .map(Shown::words)
                        .containsExactlyInAnyOrderElementsOf(
                                Stream.of(line.substring(STANDS.length()).split(", "))
                                        .filter(bid -> !bid.equals("nothing"))
                                        .toList());
            } else {
                steps++;
            }
        }
        return played;
    }

    /** An empty line parts one from the next. */
    static List<String> split(String transcripts) {
        return List.of(transcripts.strip().split("\n\\s*\n"));
    }

    static List<Step> steps(String transcript) {
        return lines(transcript)
                .filter(line -> !line.startsWith(STANDS) && !line.startsWith(EXITS))
                .map(Step::parse)
                .toList();
    }

    private static Stream<String> lines(String transcript) {
        return transcript
                .lines()
                .map(line -> line.replaceFirst("//.*", "").strip())
                .filter(line -> !line.isEmpty());
    }
}
