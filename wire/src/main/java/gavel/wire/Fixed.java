package gavel.wire;

/**
 * A value that is always the same number of bytes. {@link Wire} needs each implementation to have {@code public static
 * final int SIZE} and {@code public static T fromBytes(byte[])}, which throws IllegalArgumentException on bad bytes.
 */
public interface Fixed {
    /** A copy of the value's bytes. */
    byte[] bytes();
}
