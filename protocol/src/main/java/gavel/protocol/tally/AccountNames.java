package gavel.protocol.tally;

import gavel.wire.Wire;

/** The encoded name for each key, in one array. Rows look them up at random, and the strings lie all over the heap. */
final class AccountNames {
    private final byte[] names;
    private final int[] starts;

    AccountNames(Standings standings) {
        Object[] byKey = new Object[standings.register().keyCount()];
        this.starts = new int[byKey.length + 1];
        for (int key = 0; key < byKey.length; key++) {
            String name = standings.name(key);
            byKey[key] = name;
            // Names are ASCII.
            starts[key + 1] = starts[key] + Integer.BYTES + name.length();
        }
        this.names = Wire.concat(byKey);
    }

    /** Brings these keys' names into the cache together, where writing would wait for each in turn. It spoils the array. */
void prefetch(int[] keys, int count) {
for (int i = 0; i < count; i++) {
keys[i] = names[starts[keys[i]]] + names[starts[keys[i] + 1] - 1];
}
}

/** Returns the position after the name. */
    int write(int key, byte[] to, int at) {
        int length = starts[key + 1] - starts[key];
        System.arraycopy(names, starts[key], to, at, length);
        return at + length;
    }
}
