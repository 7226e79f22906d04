package gavel.crypto.benchmark;

import gavel.crypto.field.FieldKind;
import gavel.crypto.field.Fields;
import gavel.crypto.group.Group;
import gavel.crypto.group.Kernels;

/** What a benchmark runs on. */
public enum Backend {
    /** What a warm process uses: vectors, and longs for a single point. */
    KERNEL,
    LONGS,
    SODIUM;

    public Fields fields() {
        if (this != KERNEL) {
            return FieldKind.LONGS.fields();
        }
        FieldKind.awaitVectors();
        return Fields.fastest();
    }

    Group group() {
        return this == SODIUM ? Kernels.sodium() : Kernels.group(fields());
    }
}
