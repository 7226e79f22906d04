package gavel.oracle;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/** Examines many generated histories, and prints each different failure. docs/oracle.md has the command. */
final class Search {
    private Search() {}

    /** Takes the question, the features, the first seed and the number of histories. */
    static void main(String[] args) {
        long first = Long.parseLong(args[2]);
        long count = Long.parseLong(args[3]);
        Set<String> shapes = ConcurrentHashMap.newKeySet();
        AtomicLong failed = new AtomicLong();
        Oracle.named(args[0])
                .search(Feature.parse(args[1]), LongStream.range(first, first + count))
                .forEach(finding -> {
                    failed.incrementAndGet();
                    if (shapes.add(shape(finding))) {
                        System.out.printf("== %s%n%s%n%n", finding.history(), finding);
                    }
                });
        System.out.printf("%,d of %,d histories fail, in %,d shapes.%n", failed.get(), count, shapes.size());
        System.exit(shapes.isEmpty() ? 0 : 1);
    }

    private static String shape(Oracle.Finding finding) {
        return finding.breach().rule()
                + finding.history()
                        .toString()
                        .replaceAll("\\b(north|DE|\\d\\d+(x\\d+)?)\\b", "")
                        .replaceAll("\\b(b|base|peak)\\b", "a");
    }
}
