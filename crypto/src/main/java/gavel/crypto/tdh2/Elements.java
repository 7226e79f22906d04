package gavel.crypto.tdh2;

import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.Arrays;
import java.util.Optional;

/** Encoded elements end to end, one for each ciphertext of a run. Nobody may change the array. */
public record Elements(byte[] packed) {
    private static final Domain DIGEST = new Domain("tdh2-elements");

    public Elements {
        if (packed.length % Element.SIZE != 0) {
            throw new IllegalArgumentException(packed.length + " bytes are not a whole number of elements");
        }
    }

    public static Elements of(Points points) {
        return new Elements(points.encode());
    }

    /** Twice each point, which is cheaper to encode than the point itself. */
    public static Elements ofTwice(Points halves) {
        return new Elements(halves.encodeDoubled());
    }

    public int size() {
        return packed.length / Element.SIZE;
    }

    public Element get(int index) {
        return Element.read(packed, index * Element.SIZE);
    }

    public Elements followedBy(Elements more) {
        byte[] both = Arrays.copyOf(packed, packed.length + more.packed.length);
        System.arraycopy(more.packed, 0, both, packed.length, more.packed.length);
        return new Elements(both);
    }

    public Elements select(int[] indexes) {
        byte[] chosen = new byte[indexes.length * Element.SIZE];
        for (int i = 0; i < indexes.length; i++) {
            System.arraycopy(packed, indexes[i] * Element.SIZE, chosen, i * Element.SIZE, Element.SIZE);
        }
        return new Elements(chosen);
    }

    public Digest digest() {
        return DIGEST.hashRaw(packed, 0, packed.length);
    }

    /** The points, if there are exactly {@code count} and each encoding is valid. */
    public Optional<Points> decode(int count) {
        return size() == count
                ? Optional.of(Group.standard().decode(packed)).filter(Points::allValid)
                : Optional.empty();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Elements elements && Arrays.equals(packed, elements.packed);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(packed);
    }

    @Override
    public String toString() {
        return size() + " elements";
    }
}
