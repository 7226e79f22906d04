package gavel.crypto.group;

import gavel.crypto.field.Fields;

/** Lets tests in other packages pick what is behind the group and the signatures. */
public final class Kernels {
    private Kernels() {}

    public static Group group(Fields fields) {
        return new CurveGroup(fields);
    }

    public static Group sodium() {
        return SodiumGroup.INSTANCE;
    }

    public static Edwards25519 edwards(Fields fields) {
        return new Edwards25519(new CurveGroup(fields));
    }
}
