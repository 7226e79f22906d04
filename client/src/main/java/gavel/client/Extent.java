package gavel.client;

/**
 * How much of an account's entries a search is to find.
 *
 * @param since validators may leave out the members of sets with a lower revision
 * @param most once it has found so many, the search ends with a shortfall
 */
public record Extent(long since, int most) {
    public static final Extent ALL = from(0);

    public static Extent from(long revision) {
        return new Extent(revision, Integer.MAX_VALUE);
    }
}
