package gavel.crypto.group;

import gavel.crypto.field.Fields;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The curve arithmetic of Ed25519, on packed 32-byte encodings, for {@code gavel.crypto.sign}. */
public final class Edwards25519 {
    /**
     * The claims that R and A are points and 8sB = 8R + 8kA, one at each position.
     *
     * @param points the R of each position, and then the distinct keys
     * @param keyOf for each position, which of the keys is its A
     */
    public record Claims(byte[] points, int[] keyOf, List<Scalar> k, List<Scalar> s) {
        private int keyCount() {
            return points.length / Element.SIZE - keyOf.length;
        }
    }

    /** Room for the largest cluster's validators. */
    private static final int FREQUENT_KEYS = 256;

    private static final Edwards25519 STANDARD = new Edwards25519(CurveGroup.FASTEST);

    private final CurveGroup group;
    private final Fields fields;
    private final BaseCache frequentKeys;

    Edwards25519(CurveGroup group) {
        this.group = group;
        fields = group.fields();
        frequentKeys = new BaseCache(FREQUENT_KEYS, key -> decode(key, 0, 1));
    }

    public static Edwards25519 standard() {
        return STANDARD;
    }

    /** The base point B times each scalar. Constant time. */
    public byte[] multiplyBase(List<Scalar> secrets) {
        return new EdwardsEncoding<>(fields.forCount(secrets.size()))
                .encode(group.generator().multiply(secrets).stored());
    }

    /** The positions whose claim is true. */
    public BitSet verify(Claims claims) {
        int count = claims.keyOf.length;
        PointBatch keys = decode(claims.points, count, claims.keyCount());
        return verify(claims, group.equations(count).plusShared(keys, claims.keyOf, claims.k), keys.valid());
    }

    /** The same answer, for keys that come up again and again. Each is decoded once, and in time gets a table. */
    public BitSet verifyFrequent(Claims claims) {
        int count = claims.keyOf.length;
        List<TabledBase> keys = new ArrayList<>();
        BitSet validKeys = new BitSet();
        for (int key = 0; key < claims.keyCount(); key++) {
            keys.add(frequentKeys.get(Element.read(claims.points, (count + key) * Element.SIZE)));
            validKeys.set(key, keys.getLast().point().allValid());
        }
        return verify(claims, group.equations(count).plusFixed(keys, claims.keyOf, claims.k), validKeys);
    }

    private BitSet verify(Claims claims, FoldedEquations keyTerms, BitSet validKeys) {
        PointBatch r = decode(claims.points, 0, claims.keyOf.length);
        BitSet valid = keyTerms.plus(r).minus(group.generator(), claims.s).holding();
        valid.and(r.valid());
        for (int i = 0; i < claims.keyOf.length; i++) {
            if (!validKeys.get(claims.keyOf[i])) {
                valid.clear(i);
            }
        }
        return valid;
    }

    private PointBatch decode(byte[] packed, int first, int count) {
        return PointBatch.decodeEdwards(fields, packed, first * Element.SIZE, count);
    }
}
