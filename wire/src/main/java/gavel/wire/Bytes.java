package gavel.wire;

import java.util.Arrays;

/** An array that equals any other with its content, for records that must. It is encoded as the array is. Nobody may change it. */
public record Bytes(byte[] array) {
    public int length() {
        return array.length;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Bytes that && Arrays.equals(array, that.array);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(array);
    }

    @Override
    public String toString() {
        return array.length + " bytes";
    }
}
