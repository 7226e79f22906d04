package gavel.rehearsal.check;

import com.fasterxml.jackson.annotation.JsonProperty;
import gavel.rehearsal.files.Spellings;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The ways in which promises were broken. All are counted, and the first few of each kind are described, so that a
 * cause is not hidden by its many effects.
 *
 * @param kinds by the promise and what went wrong, in the order in which they were found
 */
public record Breaches(
        Map<Promise, Long> counts,
        @JsonProperty(required = true) Map<String, Kind> kinds) {
    private static final int EXAMPLES_PER_KIND = 5;

    public record Kind(long count, List<String> examples) {
        Kind plus(Kind later) {
            return new Kind(
                    count + later.count,
                    Stream.concat(examples.stream(), later.examples.stream())
                            .limit(EXAMPLES_PER_KIND)
                            .toList());
        }
    }

    public static Breaches none() {
        return new Breaches(new EnumMap<>(Promise.class), new LinkedHashMap<>());
    }

    /** The lines to show a person. */
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public List<String> examples() {
        List<String> lines = new ArrayList<>();
        for (Kind kind : kinds.values()) {
            lines.addAll(kind.examples());
            if (kind.count() > kind.examples().size()) {
                lines.add("  and %,d more of that kind"
                        .formatted(kind.count() - kind.examples().size()));
            }
        }
        return lines;
    }

    /** {@code what} names the kind, so whatever differs from one breach to the next belongs in the other arguments. */
    public void add(Promise promise, Object subject, String what) {
        add(promise, subject, what, "");
    }

    void add(Promise promise, Object subject, String what, Object detail) {
        String prefix = Spellings.of(promise) + ": ";
        String example = (prefix + subject + " " + what + " " + detail).strip();
        counts.merge(promise, 1L, Long::sum);
        kinds.merge(prefix + what, new Kind(1, List.of(example)), Kind::plus);
    }

    void addAll(Breaches other) {
        other.counts.forEach((promise, count) -> counts.merge(promise, count, Long::sum));
        other.kinds.forEach((name, kind) -> kinds.merge(name, kind, Kind::plus));
    }
}
