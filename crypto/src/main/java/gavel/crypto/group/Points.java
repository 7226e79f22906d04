package gavel.crypto.group;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A batch of decoded elements, immutable and safe to share between threads. A point takes up to 160 bytes, so keep
 * encodings for anything long-lived. Batches in one operation must have one size and come from one {@link Group}.
 */
public interface Points {
    int size();

    /**
     * For a batch straight from {@link Group#decode}, the positions whose encoding was valid; the others hold the
     * identity. In any other batch, a selection included, every position is valid.
     */
    BitSet valid();

    default boolean allValid() {
        return valid().cardinality() == size();
    }

    /** The positions that hold the identity. Much cheaper than encoding. */
    BitSet identities();

    /** The 32-byte encodings, one after another. Constant time. */
    byte[] encode();

    /**
     * The encodings of twice each point, which in a large batch cost a quarter as much. To encode products, multiply by
     * {@link Scalar#half} and call this. Constant time.
     */
    byte[] encodeDoubled();

    default List<Element> elements() {
        byte[] packed = encode();
        List<Element> elements = new ArrayList<>(size());
        for (int offset = 0; offset < packed.length; offset += Element.SIZE) {
            elements.add(Element.read(packed, offset));
        }
        return elements;
    }

    /** The encoding of a batch of exactly one point. */
    default Element element() {
        return Element.fromBytes(encode());
    }

    /** The points at these positions, in this order. A position may repeat. */
    Points select(int... positions);

    default Points select(BitSet positions) {
        return select(positions.stream().toArray());
    }

    Points slice(int from, int to);

    /** The sums, position by position. Constant time. */
    Points add(Points other);

    /** The differences, position by position. Constant time. */
    Points subtract(Points other);

    /** Every point times one scalar. Constant time. */
    Points multiply(Scalar secret);

    /** The same for a scalar that anyone may know. It costs a quarter less, and far less for a short scalar. */
    Points multiplyPublic(Scalar scalar);

    /**
     * The sum of each point times its weight, as a batch of one. Short weights cost less. The timing depends on the
     * weights, so they must be public or of no use to anyone afterwards.
     */
    Points weightedSum(List<Scalar> weights);
}
