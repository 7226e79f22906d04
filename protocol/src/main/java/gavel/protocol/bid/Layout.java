package gavel.protocol.bid;

import java.util.Arrays;
import java.util.Optional;

/** How the fields of the entry that starts at {@code at} are read. Only {@link Entries} and the layouts need this. */
public interface Layout {
    /** Where the fields of a fixed size are. The header ends at u, the slot covers all before the proof. */
    record Offsets(int key, int line, int mark, int u, int body, int proof, int signature, int size) {}

    /** As many as any entry has bytes. */
    final class Zeros {
        private static final byte[] BYTES = new byte[Entries.SIZE];

        private Zeros() {}
    }

    Offsets offsets();

    /** What is wrong with the entry's form, as the end of a sentence about it. */
    Optional<String> flaw(byte[] bytes, int at);

    boolean isSealed(byte[] bytes, int at);

    boolean isWithdrawal(byte[] bytes, int at);

    boolean isPlain(byte[] bytes, int at);

    int lot(byte[] bytes, int at);

    long revision(byte[] bytes, int at);

    long depositCents(byte[] bytes, int at);

    static boolean isZero(byte[] bytes, int from, int to) {
        return Arrays.equals(bytes, from, to, Zeros.BYTES, 0, to - from);
    }
}
