package gavel.crypto.group;

import gavel.crypto.field.Fields;
import java.util.List;

/**
 * The ristretto255 group. Everything works on batches, because a batch is many times cheaper per point: gather work
 * before calling. Only methods that say "constant time" may be given a long-lived secret. Safe for any thread.
 */
public interface Group {
    static Group standard() {
        return CurveGroup.FASTEST;
    }

    /**
     * Gets the vector code ready in the background, and returns at once. Until then the same answers come from code
     * that is several times slower on batches. A long-running process calls this when it starts.
     */
    static void warmUp() {
        Fields.warmUp();
    }

    /** False before the vector code is warm, and always on a machine that cannot run it. */
    static boolean usesVectors() {
        return Fields.vectorsAreWarm();
    }

    /** Decodes {@code count} encodings that start {@code stride} bytes apart. See {@link Points#valid}. */
    Points decode(byte[] from, int offset, int stride, int count);

    default Points decode(byte[] packed) {
        if (packed.length % Element.SIZE != 0) {
            throw new IllegalArgumentException(packed.length + " bytes are not a whole number of elements");
        }
        return decode(packed, 0, Element.SIZE, packed.length / Element.SIZE);
    }

    default Points decode(List<Element> elements) {
        byte[] packed = new byte[elements.size() * Element.SIZE];
        int offset = 0;
        for (Element element : elements) {
            element.write(packed, offset);
            offset += Element.SIZE;
        }
        return decode(packed);
    }

    /** The element that RFC 9496 derives from 64 uniform bytes. Nobody knows its logarithm. */
    Element hashToGroup(byte[] uniform);

    Points concat(List<Points> batches);

    /** Prepares a valid element for many multiplications. The last few are cached, so asking again is cheap. */
    FixedBase fixedBase(Element base);

    FixedBase generator();

    /** At position i, the sum over j of coefficients[j] times batches[j][i]. The coefficients must be public. */
    Points combine(List<Points> batches, List<Scalar> coefficients);

    /** Starts {@code count} equations of one shape, to be checked together. */
    Equations equations(int count);
}
