package gavel.crypto.group;

import gavel.crypto.field.Fields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/** The curve arithmetic of Ed25519, on packed 32-byte encodings, for {@code gavel.crypto.sign}. */
public final class Edwards25519 {
    /** Tables cost the same for each signature. Past this many, one folded equation costs less. */
    private static final int MOST_BY_TABLE = 48;

    /**
     * The claims that R and A are points and 8sB = 8R + 8kA, one at each position.
     *
     * @param points the R of each position, and then the distinct keys
     * @param keyOf for each position, which of the keys is its A
     */
    public record Claims(byte[] points, int[] keyOf, List<Scalar> k, List<Scalar> s) {}

    /** Room for the largest cluster's validators. */
    private static final int FREQUENT_KEYS = 256;

    private static final Edwards25519 STANDARD = new Edwards25519(CurveGroup.FASTEST);

    private final CurveGroup group;
    private final Fields fields;
    private final BaseCache frequentKeys;

    Edwards25519(CurveGroup group) {
        this.group = group;
        fields = group.fields();
        frequentKeys = new BaseCache(FREQUENT_KEYS, key -> decode(key, 1));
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
        PointBatch decoded = decode(claims.points, claims.points.length / Element.SIZE);
        BitSet valid = group.equations(count)
                .plus(decoded.slice(0, count))
                .plusShared(decoded.slice(count, decoded.size()), claims.keyOf, claims.k)
                .minus(group.generator(), claims.s)
                .holding();
        BitSet onCurve = decoded.valid();
        for (int i = 0; i < count; i++) {
            if (!onCurve.get(i) || !onCurve.get(count + claims.keyOf[i])) {
                valid.clear(i);
            }
        }
        return valid;
    }

    /**
     * The same answer, for keys that come up again and again. Once each has a table, every claim is evaluated on its
     * own, which needs neither a fold's long chain of doublings nor a search for the false ones.
     */
    public BitSet verifyFrequent(Claims claims) {
        int count = claims.keyOf.length;
        if (count > MOST_BY_TABLE) {
            return verify(claims);
        }
        int[] uses = new int[claims.points.length / Element.SIZE - count];
        for (int key : claims.keyOf) {
            uses[key]++;
        }
        List<BaseTable> tables = new ArrayList<>();
        for (int key = 0; key < uses.length; key++) {
            TabledBase base = frequentKeys.get(Element.read(claims.points, (count + key) * Element.SIZE));
            BaseTable table = base.point().allValid() ? base.use(uses[key]) : null;
            if (table != null) {
                tables.add(table);
            }
        }
        BaseTable generator = group.generator().use(count);
        if (generator == null || tables.size() < uses.length) {
            return verify(claims);
        }
        List<BaseTable.Term> terms = List.of(
                new BaseTable.Term(
                        Arrays.stream(claims.keyOf).mapToObj(tables::get).toList(), new Digits(claims.k)),
                new BaseTable.Term(
                        Collections.nCopies(count, generator),
                        new Digits(claims.s.stream().map(Scalar::negate).toList())));
        PointBatch r = decode(claims.points, count);
        BitSet valid =
                r.derive(BaseTable.addTerms(fields.forCount(count), r, terms)).ofSmallOrder();
        valid.and(r.valid());
        return valid;
    }

    private PointBatch decode(byte[] packed, int count) {
        return PointBatch.decodeEdwards(fields, packed, count);
    }
}
