package gavel.rehearsal.check;

import gavel.rehearsal.files.Words;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** The ways in which promises were broken: all are counted, and the first few of each promise are described. */
public record Breaches(Map<Promise, Long> counts, List<String> examples) {
    private static final int EXAMPLES_PER_PROMISE = 5;
    private static final int MAX_EXAMPLES = 100;

    static Breaches none() {
        return new Breaches(new EnumMap<>(Promise.class), new ArrayList<>());
    }

    void add(Promise promise, Object subject, String what) {
        if (counts.merge(promise, 1L, Long::sum) <= EXAMPLES_PER_PROMISE) {
            examples.add(Words.of(promise) + ": " + subject + " " + what);
        }
    }

    void addAll(Breaches other) {
        other.counts.forEach((promise, count) -> counts.merge(promise, count, Long::sum));
        other.examples.stream()
                .limit(Math.max(0, MAX_EXAMPLES - examples.size()))
                .forEach(examples::add);
    }
}
