package gavel.crypto.group;

import java.util.List;

/**
 * Scalars cut into signed digits. Each scalar is first taken as its residue near zero, so a small negative one is as
 * short as a small positive one. That changes a product by a point of small order at most, which nothing here sees.
 */
final class Digits {
    /** Enough bits for any scalar, with its sign. */
    private static final int FULL_BITS = 253;

    /** The 4-bit windows of any scalar. */
    static final int WINDOWS = Math.ceilDiv(FULL_BITS, 4);

    // Each scalar is four words of two's complement between a word of zeros and a word of its sign.
    private static final int WORDS = 6;

    private final long[] words;
    private final int count;

    Digits(List<Scalar> scalars) {
        count = scalars.size();
        words = new long[count * WORDS];
        int at = 0;
        for (Scalar scalar : scalars) {
            scalar.writeCentred(words, at + 1);
            words[at + 5] = words[at + 4] >> 63;
            at += WORDS;
        }
    }

    /** The bits that the longest scalar needs, with its sign. Not for secrets. */
    int bits() {
        for (int word = 3; word >= 0; word--) {
            long magnitudes = 0;
            for (int at = 0; at < words.length; at += WORDS) {
                magnitudes |= words[at + 1 + word] ^ words[at + 5];
            }
            if (magnitudes != 0) {
                return 64 * word + 65 - Long.numberOfLeadingZeros(magnitudes);
            }
        }
        return 1;
    }

    /**
     * The digit at this bit position, between -2^(width-1) and 2^(width-1), in constant time. This is Booth's recoding:
     * the window read as a signed number, plus the bit below it. It needs no carry from other digits.
     */
    int digit(int scalar, int position, int width) {
        int below = position + 63;
        int at = scalar * WORDS + (below >>> 6);
        long bits = words[at] >>> below | words[at + 1] << 1 << ~below;
        return (int) ((bits << (63 - width) >> (64 - width)) + (bits & 1));
    }

    /** The digits of consecutive scalars at one position. */
    void digits(int first, int howMany, int position, int width, int[] to, int offset) {
        for (int i = 0; i < howMany; i++) {
            to[offset + i] = digit(first + i, position, width);
        }
    }

    /** The 4-bit digits of consecutive scalars, one for each lane. Lanes past the end repeat the last scalar. */
    void window(int first, int window, long[] lanes) {
        for (int lane = 0; lane < lanes.length; lane++) {
            lanes[lane] = digit(Math.min(first + lane, count - 1), 4 * window, 4);
        }
    }
}
