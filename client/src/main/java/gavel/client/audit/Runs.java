package gavel.client.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/** Divides signature checks into runs that are long enough to batch well, and short enough to share out. */
final class Runs {
    private static final int SIGNATURES = 2048;

    private Runs() {}

    static <T> List<List<T>> of(List<T> items, ToIntFunction<T> signatures) {
        List<List<T>> runs = new ArrayList<>();
        int size = SIGNATURES;
        for (T item : items) {
            if (size >= SIGNATURES) {
                runs.add(new ArrayList<>());
                size = 0;
            }
            runs.getLast().add(item);
            size += signatures.applyAsInt(item);
        }
        return runs;
    }
}
