package gavel.crypto.group;

import gavel.crypto.field.Fields;
import java.util.HexFormat;
import java.util.List;

/** The group on our own curve arithmetic. */
final class CurveGroup implements Group {
    static final CurveGroup FASTEST = new CurveGroup(Fields.fastest());

    /** A process uses a few: the second generator and the keys in service. */
    private static final int CACHED_BASES = 32;

    private final Fields fields;
    private final TabledBase generator;
    private final BaseCache bases = new BaseCache(CACHED_BASES, base -> decode(base, 0, Element.SIZE, 1));

    CurveGroup(Fields fields) {
        this.fields = fields;
        // Ed25519's base point stands for ristretto's generator, so one table serves both.
        generator =
                new TabledBase(PointBatch.decodeEdwards(fields, HexFormat.of().parseHex("58" + "66".repeat(31)), 0, 1));
    }

    Fields fields() {
        return fields;
    }

    @Override
    public PointBatch decode(byte[] from, int offset, int stride, int count) {
        return PointBatch.decodeRistretto(fields, from, offset, stride, count);
    }

    @Override
    public Element hashToGroup(byte[] uniform) {
        if (uniform.length != 2 * Element.SIZE) {
            throw new IllegalArgumentException("hashing to the group takes 64 bytes, not " + uniform.length);
        }
        RistrettoEncoding<?> ristretto = new RistrettoEncoding<>(fields.forCount(1));
        Points first = PointBatch.of(fields, ristretto.map(uniform, 0));
        return first.add(PointBatch.of(fields, ristretto.map(uniform, Element.SIZE)))
                .element();
    }

    @Override
    public PointBatch concat(List<Points> batches) {
        return PointBatch.concat(fields, batches);
    }

    @Override
    public TabledBase generator() {
        return generator;
    }

    @Override
    public FixedBase fixedBase(Element base) {
        if (base.equals(Element.GENERATOR)) {
            return generator;
        }
        TabledBase prepared = bases.get(base);
        if (!prepared.point().allValid()) {
            throw new IllegalArgumentException(base + " is not a group element");
        }
        return prepared;
    }

    @Override
    public Points combine(List<Points> batches, List<Scalar> coefficients) {
        PointBatch.requireSize(batches.size(), coefficients.size());
        if (batches.isEmpty()) {
            throw new IllegalArgumentException("there are no batches to combine");
        }
        int size = batches.getFirst().size();
        List<long[]> stored = batches.stream()
                .map(batch -> PointBatch.sized(size, batch).stored())
                .toList();
        return PointBatch.of(fields, new SparseSum<>(fields.forCount(size)).of(stored, coefficients));
    }

    @Override
    public FoldedEquations equations(int count) {
        return new FoldedEquations(this, count);
    }
}
