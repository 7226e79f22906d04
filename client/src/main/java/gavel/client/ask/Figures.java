package gavel.client.ask;

import java.util.List;
import java.util.stream.Stream;

/**
 * What several validators say of one amount that keeps changing, such as an account's deposits while bids arrive. Honest
 * ones differ, so no figure may have 2q - n behind it.
 *
 * @param figures from the least to the most
 * @param overlap 2q - n, which is more than may lie
 */
public record Figures<T extends Comparable<T>>(List<T> figures, int overlap) {
    public static <T extends Comparable<T>> Figures<T> of(Stream<T> views, int overlap) {
        return new Figures<>(views.sorted().toList(), overlap);
    }

    /** The most that some honest validator's view must reach. */
    public T reached() {
        return figures.get(figures.size() - overlap);
    }

    /** The least that some honest validator's view does not exceed. */
    public T notExceeded() {
        return figures.get(overlap - 1);
    }

    /** Whether some honest validator's view is also no more than {@link #reached}, so that liars have not lowered it. */
    public boolean isBetweenHonestViews() {
        return notExceeded().compareTo(reached()) <= 0;
    }
}
