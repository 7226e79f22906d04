package gavel.protocol;

import gavel.wire.Domain;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * How many shards a cluster has, and in which each account lives. The roster gives the first, and an order between auctions each
 * later one. An auction keeps the placement that it was listed under. {@link Cluster#under} puts one to use.
 *
 * @param number 0 for the roster's, and one more with each order
 * @param auctions how many the ledger had listed when this was drawn up. Shards go only if it has listed none since, because the
 *     administrators have consented to that with just those archived
 * @param added the shards that orders have added, in rising order
 * @param pins the accounts that do not live where their names hash to, in rising order
 */
public record Placement(int number, int shards, int auctions, List<Added> added, List<Pin> pins) {
    public static final int MAX_PINS = 10_000;

    private static final Domain SHARD = new Domain("shard");
    private static final Comparator<Pin> BY_DRAW = Comparator.comparingLong(Pin::draw);

    /**
     * One shard's machines.
     *
     * @param since the number of the placement that added it. A shard that was taken away and added again starts with no past
     * @param endpoints validator 1's first
     */
    public record Added(int shard, int since, List<Roster.Endpoint> endpoints) {
        public Added {
            endpoints = List.copyOf(endpoints);
        }
    }

    /** Anyone may read a placement, so a pin has only the hash of its account's name. */
    public record Pin(long draw, int shard) {}

    public Placement {
        added = List.copyOf(added);
        pins = List.copyOf(pins);
        if (number < 0 || auctions < 0) {
            throw new IllegalArgumentException("placements and auctions count from 0");
        }
        requireShards(shards);
        if (pins.size() > MAX_PINS) {
            throw new IllegalArgumentException("at most " + MAX_PINS + " accounts can be pinned, not " + pins.size());
        }
        for (int i = 0; i < added.size(); i++) {
            Added it = added.get(i);
            if (it.shard <= (i == 0 ? 0 : added.get(i - 1).shard) || it.shard >= shards) {
                throw new IllegalArgumentException("the added shards must rise, from 1 to " + (shards - 1));
            }
            if (it.since < 1 || it.since > number) {
                throw new IllegalArgumentException("shard " + it.shard + " was added by no placement so far");
            }
        }
        for (int i = 0; i < pins.size(); i++) {
            if (pins.get(i).shard < 0 || pins.get(i).shard >= shards) {
                throw new IllegalArgumentException("an account is pinned to shard %d, and the last is %d"
                        .formatted(pins.get(i).shard, shards - 1));
            }
            if (i > 0 && pins.get(i - 1).draw >= pins.get(i).draw) {
                throw new IllegalArgumentException("the pins must rise, with each account once");
            }
        }
    }

    public static int requireShards(int shards) {
        if (shards < 1 || shards > Roster.MAX_SHARDS) {
            throw new IllegalArgumentException("a cluster has 1 to " + Roster.MAX_SHARDS + " shards, not " + shards);
        }
        return shards;
    }

    /** The one that the cluster starts with. */
    public static Placement first(Roster roster) {
        return new Placement(0, roster.shards(), 0, List.of(), List.of());
    }

    /**
     * The one to order after this.
     *
     * @param addresses for each shard that it adds, every validator's
     * @param pinned all its pins, by account
     */
    public Placement next(
            int count, int auctionsListed, List<List<Roster.Endpoint>> addresses, Map<String, Integer> pinned) {
        if (addresses.size() != Math.max(0, count - shards)) {
            throw new IllegalArgumentException("from %d shards to %d takes addresses for %d, not %d"
                    .formatted(shards, count, Math.max(0, count - shards), addresses.size()));
        }
        return new Placement(
                number + 1,
                count,
                auctionsListed,
                IntStream.range(1, count)
                        .mapToObj(shard -> shard < shards
                                ? added(shard)
                                : Optional.of(new Added(shard, number + 1, addresses.get(shard - shards))))
                        .flatMap(Optional::stream)
                        .toList(),
                pinned.entrySet().stream()
                        .map(pin -> new Pin(draw(pin.getKey()), pin.getValue()))
                        .sorted(BY_DRAW)
                        .toList());
    }

    /** Whether it has the next number, leaves the shards that stay where they are, and has all the addresses of each new one. */
    public boolean follows(Placement last, int validators) {
        return number == last.number + 1
                && IntStream.range(0, shards)
                        .allMatch(shard -> shard < last.shards
                                ? added(shard).equals(last.added(shard))
                                : added(shard)
                                        .filter(it -> it.since == number && it.endpoints.size() == validators)
                                        .isPresent());
    }

    public Optional<Added> added(int shard) {
        return added.stream().filter(it -> it.shard == shard).findFirst();
    }

    /** {@link Added#since}, or 0 for a shard of the roster. */
    public int since(int shard) {
        return added(shard).map(Added::since).orElse(0);
    }

    /** Names hash to the shards from {@code first} on. */
    int shardOf(String account, int first) {
        long draw = draw(account);
        int pin = find(draw);
        return pin >= 0 ? pins.get(pin).shard : first + (int) Long.remainderUnsigned(draw, shards - first);
    }

    private int find(long draw) {
        return pins.isEmpty() ? -1 : Collections.binarySearch(pins, new Pin(draw, 0), BY_DRAW);
    }

    private static long draw(String account) {
        return SHARD.hash(account).w0();
    }
}
