package gavel.crypto.field;

import static gavel.crypto.field.NarrowField.LANES;
import static gavel.crypto.field.NarrowField.SPECIES;
import static jdk.incubator.vector.DoubleVector.broadcast;
import static jdk.incubator.vector.DoubleVector.fromArray;

import org.jspecify.annotations.Nullable;

/**
 * Exact products of {@link NarrowField}'s limbs, one vector of lanes at a time. The routines are written out in full for the reasons
 * in {@link Warmer}.
 *
 * <p>Column k sums the products of limbs i and j with i + j = k modulo 6. Its running sum starts at ROUND_k, whose last
 * bit is worth 2^e[k+1], so a fused multiply-add from h to g adds just the product's high part. A second one, of the
 * product and h - g, gives exactly the low part that the first rounded off. This holds while the running sum keeps
 * its exponent, which is where {@link Field#MAX_SIZE_PRODUCT} comes from. High parts then move up a column, and one
 * round of carries brings the result to size 1.
 *
 * <p>Given a c, a routine writes c plus k times the product instead, and given a difference also c less that. This
 * spares storing the product and loading it again, which was a fifth of a doubling. The branches come last, because
 * C2 allocates any vector that is still needed where two of them meet.
 */
final class NarrowProducts {
    /** Products past the top limb wrap round, because 2^255 = 19. */
    private static final double WRAP = 19 * 0x1p-255;

    // 1.5 * 2^(52 + e[k+1])
    private static final double ROUND_0 = 0x1.8p95;
    private static final double ROUND_1 = 0x1.8p137;
    private static final double ROUND_2 = 0x1.8p180;
    private static final double ROUND_3 = 0x1.8p222;
    private static final double ROUND_4 = 0x1.8p265;
    private static final double ROUND_5 = 0x1.8p307;

    private NarrowProducts() {}

    static void multiply(
            double[] result,
            double @Nullable [] difference,
            double @Nullable [] c,
            double k,
            double[] a,
            double[] b,
            int lane) {
        var a0 = fromArray(SPECIES, a, lane);
        var a1 = fromArray(SPECIES, a, lane + LANES);
        var a2 = fromArray(SPECIES, a, lane + 2 * LANES);
        var a3 = fromArray(SPECIES, a, lane + 3 * LANES);
        var a4 = fromArray(SPECIES, a, lane + 4 * LANES);
        var a5 = fromArray(SPECIES, a, lane + 5 * LANES);
        var b0 = fromArray(SPECIES, b, lane);
        var b1 = fromArray(SPECIES, b, lane + LANES);
        var b2 = fromArray(SPECIES, b, lane + 2 * LANES);
        var b3 = fromArray(SPECIES, b, lane + 3 * LANES);
        var b4 = fromArray(SPECIES, b, lane + 4 * LANES);
        var b5 = fromArray(SPECIES, b, lane + 5 * LANES);
        var wrap = broadcast(SPECIES, WRAP);
        var w1 = b1.mul(wrap);
        var w2 = b2.mul(wrap);
        var w3 = b3.mul(wrap);
        var w4 = b4.mul(wrap);
        var w5 = b5.mul(wrap);

        var round0 = broadcast(SPECIES, ROUND_0);
        var h = a0.fma(b0, round0);
        var t0 = a0.fma(b0, round0.sub(h));
        var g = a1.fma(w5, h);
        t0 = t0.add(a1.fma(w5, h.sub(g)));
        h = a2.fma(w4, g);
        t0 = t0.add(a2.fma(w4, g.sub(h)));
        g = a3.fma(w3, h);
        t0 = t0.add(a3.fma(w3, h.sub(g)));
        h = a4.fma(w2, g);
        t0 = t0.add(a4.fma(w2, g.sub(h)));
        g = a5.fma(w1, h);
        t0 = t0.add(a5.fma(w1, h.sub(g)));
        var high0 = g.sub(round0);

        var round1 = broadcast(SPECIES, ROUND_1);
        h = a0.fma(b1, round1);
        var t1 = a0.fma(b1, round1.sub(h));
        g = a1.fma(b0, h);
        t1 = t1.add(a1.fma(b0, h.sub(g)));
        h = a2.fma(w5, g);
        t1 = t1.add(a2.fma(w5, g.sub(h)));
        g = a3.fma(w4, h);
        t1 = t1.add(a3.fma(w4, h.sub(g)));
        h = a4.fma(w3, g);
        t1 = t1.add(a4.fma(w3, g.sub(h)));
        g = a5.fma(w2, h);
        t1 = t1.add(a5.fma(w2, h.sub(g)));
        var high1 = g.sub(round1);

        var round2 = broadcast(SPECIES, ROUND_2);
        h = a0.fma(b2, round2);
        var t2 = a0.fma(b2, round2.sub(h));
        g = a1.fma(b1, h);
        t2 = t2.add(a1.fma(b1, h.sub(g)));
        h = a2.fma(b0, g);
        t2 = t2.add(a2.fma(b0, g.sub(h)));
        g = a3.fma(w5, h);
        t2 = t2.add(a3.fma(w5, h.sub(g)));
        h = a4.fma(w4, g);
        t2 = t2.add(a4.fma(w4, g.sub(h)));
        g = a5.fma(w3, h);
        t2 = t2.add(a5.fma(w3, h.sub(g)));
        var high2 = g.sub(round2);

        var round3 = broadcast(SPECIES, ROUND_3);
        h = a0.fma(b3, round3);
        var t3 = a0.fma(b3, round3.sub(h));
        g = a1.fma(b2, h);
        t3 = t3.add(a1.fma(b2, h.sub(g)));
        h = a2.fma(b1, g);
        t3 = t3.add(a2.fma(b1, g.sub(h)));
        g = a3.fma(b0, h);
        t3 = t3.add(a3.fma(b0, h.sub(g)));
        h = a4.fma(w5, g);
        t3 = t3.add(a4.fma(w5, g.sub(h)));
        g = a5.fma(w4, h);
        t3 = t3.add(a5.fma(w4, h.sub(g)));
        var high3 = g.sub(round3);

        var round4 = broadcast(SPECIES, ROUND_4);
        h = a0.fma(b4, round4);
        var t4 = a0.fma(b4, round4.sub(h));
        g = a1.fma(b3, h);
        t4 = t4.add(a1.fma(b3, h.sub(g)));
        h = a2.fma(b2, g);
        t4 = t4.add(a2.fma(b2, g.sub(h)));
        g = a3.fma(b1, h);
        t4 = t4.add(a3.fma(b1, h.sub(g)));
        h = a4.fma(b0, g);
        t4 = t4.add(a4.fma(b0, g.sub(h)));
        g = a5.fma(w5, h);
        t4 = t4.add(a5.fma(w5, h.sub(g)));
        var high4 = g.sub(round4);

        var round5 = broadcast(SPECIES, ROUND_5);
        h = a0.fma(b5, round5);
        var t5 = a0.fma(b5, round5.sub(h));
        g = a1.fma(b4, h);
        t5 = t5.add(a1.fma(b4, h.sub(g)));
        h = a2.fma(b3, g);
        t5 = t5.add(a2.fma(b3, g.sub(h)));
        g = a3.fma(b2, h);
        t5 = t5.add(a3.fma(b2, h.sub(g)));
        h = a4.fma(b1, g);
        t5 = t5.add(a4.fma(b1, g.sub(h)));
        g = a5.fma(b0, h);
        t5 = t5.add(a5.fma(b0, h.sub(g)));
        var high5 = g.sub(round5);

        t0 = high5.fma(wrap, t0);
        t1 = t1.add(high0);
        t2 = t2.add(high1);
        t3 = t3.add(high2);
        t4 = t4.add(high3);
        t5 = t5.add(high4);
        var carry0 = t0.add(round0).sub(round0);
        var carry1 = t1.add(round1).sub(round1);
        var carry2 = t2.add(round2).sub(round2);
        var carry3 = t3.add(round3).sub(round3);
        var carry4 = t4.add(round4).sub(round4);
        var carry5 = t5.add(round5).sub(round5);
        t0 = carry5.fma(wrap, t0.sub(carry0));
        t1 = t1.sub(carry1).add(carry0);
        t2 = t2.sub(carry2).add(carry1);
        t3 = t3.sub(carry3).add(carry2);
        t4 = t4.sub(carry4).add(carry3);
        t5 = t5.sub(carry5).add(carry4);

        if (c != null) {
            var c0 = fromArray(SPECIES, c, lane);
            var c1 = fromArray(SPECIES, c, lane + LANES);
            var c2 = fromArray(SPECIES, c, lane + 2 * LANES);
            var c3 = fromArray(SPECIES, c, lane + 3 * LANES);
            var c4 = fromArray(SPECIES, c, lane + 4 * LANES);
            var c5 = fromArray(SPECIES, c, lane + 5 * LANES);
            var plusK = broadcast(SPECIES, k);
            t0.fma(plusK, c0).intoArray(result, lane);
            t1.fma(plusK, c1).intoArray(result, lane + LANES);
            t2.fma(plusK, c2).intoArray(result, lane + 2 * LANES);
            t3.fma(plusK, c3).intoArray(result, lane + 3 * LANES);
            t4.fma(plusK, c4).intoArray(result, lane + 4 * LANES);
            t5.fma(plusK, c5).intoArray(result, lane + 5 * LANES);
            if (difference != null) {
                var minusK = broadcast(SPECIES, -k);
                t0.fma(minusK, c0).intoArray(difference, lane);
                t1.fma(minusK, c1).intoArray(difference, lane + LANES);
                t2.fma(minusK, c2).intoArray(difference, lane + 2 * LANES);
                t3.fma(minusK, c3).intoArray(difference, lane + 3 * LANES);
                t4.fma(minusK, c4).intoArray(difference, lane + 4 * LANES);
                t5.fma(minusK, c5).intoArray(difference, lane + 5 * LANES);
            }
        } else {
            t0.intoArray(result, lane);
            t1.intoArray(result, lane + LANES);
            t2.intoArray(result, lane + 2 * LANES);
            t3.intoArray(result, lane + 3 * LANES);
            t4.intoArray(result, lane + 4 * LANES);
            t5.intoArray(result, lane + 5 * LANES);
        }
    }

    static void square(
            double[] result, double @Nullable [] difference, double @Nullable [] c, double k, double[] a, int lane) {
        var a0 = fromArray(SPECIES, a, lane);
        var a1 = fromArray(SPECIES, a, lane + LANES);
        var a2 = fromArray(SPECIES, a, lane + 2 * LANES);
        var a3 = fromArray(SPECIES, a, lane + 3 * LANES);
        var a4 = fromArray(SPECIES, a, lane + 4 * LANES);
        var a5 = fromArray(SPECIES, a, lane + 5 * LANES);
        var twice0 = a0.add(a0);
        var twice1 = a1.add(a1);
        var twice2 = a2.add(a2);
        var twice3 = a3.add(a3);
        var twice4 = a4.add(a4);
        var wrap = broadcast(SPECIES, WRAP);
        var w3 = a3.mul(wrap);
        var w4 = a4.mul(wrap);
        var w5 = a5.mul(wrap);

        var round0 = broadcast(SPECIES, ROUND_0);
        var h = a0.fma(a0, round0);
        var t0 = a0.fma(a0, round0.sub(h));
        var g = twice1.fma(w5, h);
        t0 = t0.add(twice1.fma(w5, h.sub(g)));
        h = twice2.fma(w4, g);
        t0 = t0.add(twice2.fma(w4, g.sub(h)));
        g = a3.fma(w3, h);
        t0 = t0.add(a3.fma(w3, h.sub(g)));
        var high0 = g.sub(round0);

        var round1 = broadcast(SPECIES, ROUND_1);
        h = twice0.fma(a1, round1);
        var t1 = twice0.fma(a1, round1.sub(h));
        g = twice2.fma(w5, h);
        t1 = t1.add(twice2.fma(w5, h.sub(g)));
        h = twice3.fma(w4, g);
        t1 = t1.add(twice3.fma(w4, g.sub(h)));
        var high1 = h.sub(round1);

        var round2 = broadcast(SPECIES, ROUND_2);
        h = twice0.fma(a2, round2);
        var t2 = twice0.fma(a2, round2.sub(h));
        g = a1.fma(a1, h);
        t2 = t2.add(a1.fma(a1, h.sub(g)));
        h = twice3.fma(w5, g);
        t2 = t2.add(twice3.fma(w5, g.sub(h)));
        g = a4.fma(w4, h);
        t2 = t2.add(a4.fma(w4, h.sub(g)));
        var high2 = g.sub(round2);

        var round3 = broadcast(SPECIES, ROUND_3);
        h = twice0.fma(a3, round3);
        var t3 = twice0.fma(a3, round3.sub(h));
        g = twice1.fma(a2, h);
        t3 = t3.add(twice1.fma(a2, h.sub(g)));
        h = twice4.fma(w5, g);
        t3 = t3.add(twice4.fma(w5, g.sub(h)));
        var high3 = h.sub(round3);

        var round4 = broadcast(SPECIES, ROUND_4);
        h = twice0.fma(a4, round4);
        var t4 = twice0.fma(a4, round4.sub(h));
        g = twice1.fma(a3, h);
        t4 = t4.add(twice1.fma(a3, h.sub(g)));
        h = a2.fma(a2, g);
        t4 = t4.add(a2.fma(a2, g.sub(h)));
        g = a5.fma(w5, h);
        t4 = t4.add(a5.fma(w5, h.sub(g)));
        var high4 = g.sub(round4);

        var round5 = broadcast(SPECIES, ROUND_5);
        h = twice0.fma(a5, round5);
        var t5 = twice0.fma(a5, round5.sub(h));
        g = twice1.fma(a4, h);
        t5 = t5.add(twice1.fma(a4, h.sub(g)));
        h = twice2.fma(a3, g);
        t5 = t5.add(twice2.fma(a3, g.sub(h)));
        var high5 = h.sub(round5);

        t0 = high5.fma(wrap, t0);
        t1 = t1.add(high0);
        t2 = t2.add(high1);
        t3 = t3.add(high2);
        t4 = t4.add(high3);
        t5 = t5.add(high4);
        var carry0 = t0.add(round0).sub(round0);
        var carry1 = t1.add(round1).sub(round1);
        var carry2 = t2.add(round2).sub(round2);
        var carry3 = t3.add(round3).sub(round3);
        var carry4 = t4.add(round4).sub(round4);
        var carry5 = t5.add(round5).sub(round5);
        t0 = carry5.fma(wrap, t0.sub(carry0));
        t1 = t1.sub(carry1).add(carry0);
        t2 = t2.sub(carry2).add(carry1);
        t3 = t3.sub(carry3).add(carry2);
        t4 = t4.sub(carry4).add(carry3);
        t5 = t5.sub(carry5).add(carry4);

        if (c != null) {
            var c0 = fromArray(SPECIES, c, lane);
            var c1 = fromArray(SPECIES, c, lane + LANES);
            var c2 = fromArray(SPECIES, c, lane + 2 * LANES);
            var c3 = fromArray(SPECIES, c, lane + 3 * LANES);
            var c4 = fromArray(SPECIES, c, lane + 4 * LANES);
            var c5 = fromArray(SPECIES, c, lane + 5 * LANES);
            var plusK = broadcast(SPECIES, k);
            t0.fma(plusK, c0).intoArray(result, lane);
            t1.fma(plusK, c1).intoArray(result, lane + LANES);
            t2.fma(plusK, c2).intoArray(result, lane + 2 * LANES);
            t3.fma(plusK, c3).intoArray(result, lane + 3 * LANES);
            t4.fma(plusK, c4).intoArray(result, lane + 4 * LANES);
            t5.fma(plusK, c5).intoArray(result, lane + 5 * LANES);
            if (difference != null) {
                var minusK = broadcast(SPECIES, -k);
                t0.fma(minusK, c0).intoArray(difference, lane);
                t1.fma(minusK, c1).intoArray(difference, lane + LANES);
                t2.fma(minusK, c2).intoArray(difference, lane + 2 * LANES);
                t3.fma(minusK, c3).intoArray(difference, lane + 3 * LANES);
                t4.fma(minusK, c4).intoArray(difference, lane + 4 * LANES);
                t5.fma(minusK, c5).intoArray(difference, lane + 5 * LANES);
            }
        } else {
            t0.intoArray(result, lane);
            t1.intoArray(result, lane + LANES);
            t2.intoArray(result, lane + 2 * LANES);
            t3.intoArray(result, lane + 3 * LANES);
            t4.intoArray(result, lane + 4 * LANES);
            t5.intoArray(result, lane + 5 * LANES);
        }
    }
}
