package gavel.core.recovery;

import gavel.core.host.Self;
import gavel.core.host.Table;
import gavel.protocol.Cluster;

/**
 * A shard that is taken away and added again starts anew, perhaps on other machines and with the same boot numbers. Its former processes
 * may still run, so each stops when it learns of that. It can have seen no later auction by then.
 */
public final class Incarnation {
    /** The placement that added the shard which this store belongs to, unless the roster did. */
    private static final Table<Integer> SINCE = new Table<>("shard-since", Integer.class);

    /** The process cannot go on, and its administrator must know why. */
    public static final class Ended extends RuntimeException {
        private static final long serialVersionUID = 1;

        Ended(String message) {
            super(message);
        }
    }

    private final int shard;
    private final int since;

    public Incarnation(Self self, Cluster known) {
        this.shard = self.shard();
        int stored = SINCE.get(self.store()).orElse(0);
        boolean isNew = known.addressesSince(shard) > stored && !Recovery.hasBooted(self.store(), self.validator());
        this.since = isNew ? known.addressesSince(shard) : stored;
        if (isNew) {
            SINCE.put(self.store(), since);
        }
    }

    /** Throws {@link Ended} if a later placement has added its shard. */
    public void requireCurrent(Cluster known) {
        if (known.addressesSince(shard) > since) {
            throw new Ended(
                    "placement " + known.addressesSince(shard) + " starts shard " + shard
                            + " anew. Its process needs an empty data folder, and the cluster file that 'gavel validator accept' leaves");
        }
    }
}
