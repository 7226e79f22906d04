package gavel.crypto.group;

import gavel.crypto.field.Field;
import gavel.crypto.field.Limbs;
import java.math.BigInteger;

/** A number in the curve's formulas, under its name in RFC 9496. */
final class Constant {
    static final Constant ONE = new Constant("1");
    static final Constant MINUS_ONE = new Constant("7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec");
    static final Constant D = new Constant("52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4dca135978a3");
    static final Constant TWICE_D = new Constant("2406d9dc56dffce7198e80f2eef3d13000e0149a8283b156ebd69b9426b2f159");
    static final Constant SQRT_M1 = new Constant("2b8324804fc1df0b2b4d00993dfbd7a72f431806ad2fe478c4ee1b274a0ea0b0");
    static final Constant MINUS_SQRT_M1 =
            new Constant("547cdb7fb03e20f4d4b2ff66c2042858d0bce7f952d01b873b11e4d8b5f15f3d");
    static final Constant SQRT_AD_MINUS_ONE =
            new Constant("376931bf2b8348ac0f3cfcc931f5d1fdaf9d8e0c1b7854bd7e97f6a0497b2e1b");
    static final Constant INVSQRT_A_MINUS_D =
            new Constant("786c8905cfaffca216c27b91fe01d8409d2f16175a4172be99c8fdaa805d40ea");

    private final long[] words = new long[4];
    private final long[] limbs = new long[Limbs.COUNT];

    private Constant(String hex) {
        BigInteger value = new BigInteger(hex, 16);
        for (int i = 0; i < words.length; i++) {
            words[i] = value.shiftRight(64 * i).longValue();
        }
        Limbs.fromWords(words, limbs, 0);
    }

    /** A new register with this number in every lane. */
    <E> E in(Field<E> field) {
        E register = field.register();
        field.gather(register, limbs, new int[field.lanes()], 0);
        return register;
    }

    /** 1 if a least residue is this number, else 0, in constant time. */
    int matches(long[] residue) {
        return isZero(
                (residue[0] ^ words[0]) | (residue[1] ^ words[1]) | (residue[2] ^ words[2]) | (residue[3] ^ words[3]));
    }

    static int isZero(long word) {
        return (int) (~(word | -word) >>> 63);
    }
}
