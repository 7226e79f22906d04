package gavel.oracle;

import gavel.oracle.history.Step;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;

/** Plays the transcripts on the standard input, which empty lines part, and prints what came of each. */
final class Play {
    private Play() {}

    /** Takes the question. */
    static void main(String[] args) throws IOException {
        Oracle oracle = Oracle.named(args[0]);
        boolean passed = true;
        for (String transcript : Transcript.split(new String(System.in.readAllBytes(), StandardCharsets.UTF_8))) {
            transcript.lines().filter(line -> line.startsWith("//")).forEach(System.out::println);
            List<Step> history = Transcript.steps(transcript);
            Optional<Oracle.Finding> finding = oracle.examine(history);
            System.out.println(finding.map(it -> it + "\n").orElseGet(() -> Oracle.transcript(Oracle.play(history))));
            passed &= finding.isEmpty();
        }
        System.exit(passed ? 0 : 1);
    }
}
