package gavel.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.oracle.history.Played;
import gavel.oracle.history.Shown;
import gavel.oracle.history.Step;
import gavel.oracle.model.Judge;
import java.util.List;
import java.util.stream.Stream;

/** Plays a written history in memory. docs/oracle.md has its words. */
final class Transcript {
    private static final String STANDS = "stands ";

    private Transcript() {}

    /** The history must break no rule. If its last line is "stands north 50, DE 20x60" or "stands nothing", that must hold too. */
    static void check(String transcript) {
        List<Played> played = Oracle.play(steps(transcript));
        assertThat(Judge.of(played)).as(Oracle.transcript(played)).isEmpty();
        transcript
                .lines()
                .filter(line -> line.startsWith(STANDS))
                .forEach(line -> assertThat(played.getLast().standing().orElseThrow())
                        .as(Oracle.transcript(played))
                        .map(Shown::words)
                        .containsExactlyInAnyOrderElementsOf(
                                Stream.of(line.substring(STANDS.length()).split(", "))
                                        .filter(bid -> !bid.equals("nothing"))
                                        .toList()));
    }

    static void checkSecrecy(String transcript) {
        assertThat(Oracle.SECRECY.examine(steps(transcript))).isEmpty();
    }

    static List<Step> steps(String transcript) {
        return transcript
                .lines()
                .map(line -> line.replaceFirst("//.*", "").strip())
                .filter(line -> !line.isEmpty() && !line.startsWith(STANDS))
                .map(Step::parse)
                .toList();
    }
}
