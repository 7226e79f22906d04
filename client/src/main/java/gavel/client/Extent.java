package gavel.client;

import gavel.protocol.api.Omission;

/**
 * How much of an account's entries a search is to find.
 *
 * @param omission what validators may leave out
 * @param most once it has found so many, the search ends with a shortfall
 */
public record Extent(Omission omission, int most) {
    public static final Extent ALL = without(Omission.NONE);

    public static Extent without(Omission omission) {
        return new Extent(omission, Integer.MAX_VALUE);
    }
}
