package gavel.crypto.group;

import gavel.crypto.field.Fields;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;

/** The curve arithmetic of Ed25519, on packed 32-byte encodings, for {@code gavel.crypto.sign}. */
public final class Edwards25519 {
    private final CurveGroup group;

    Edwards25519(CurveGroup group) {
        this.group = group;
    }

    public static Edwards25519 standard() {
        return new Edwards25519(CurveGroup.FASTEST);
    }

    /** The base point B times each scalar. Constant time. */
    public byte[] multiplyBase(List<Scalar> secrets) {
        return new EdwardsEncoding<>(group.fields().forCount(secrets.size()))
                .encode(group.generator().multiply(secrets).stored());
    }

    /**
     * The positions i at which R and A are points and 8sB = 8R + 8kA.
     *
     * @param points the R of each position, and then the distinct keys
     * @param keyOf for each position, which of the keys is its A
     */
    public BitSet verify(byte[] points, int[] keyOf, List<Scalar> k, List<Scalar> s) {
        int count = keyOf.length;
        PointBatch decoded = decode(group.fields(), points);
        BitSet valid = group.equations(count)
                .plus(decoded.slice(0, count))
                .plusShared(decoded.slice(count, decoded.size()), keyOf, k)
                .minus(group.generator(), s)
                .holding();
        BitSet onCurve = decoded.valid();
        for (int i = 0; i < count; i++) {
            if (!onCurve.get(i) || !onCurve.get(count + keyOf[i])) {
                valid.clear(i);
            }
        }
        return valid;
    }

    static PointBatch basePoint(Fields fields) {
        return decode(fields, HexFormat.of().parseHex("58" + "66".repeat(31)));
    }

    private static PointBatch decode(Fields fields, byte[] packed) {
        int count = packed.length / Element.SIZE;
        return PointBatch.decode(fields, new EdwardsEncoding<>(fields.forCount(count)), packed, 0, Element.SIZE, count);
    }
}
