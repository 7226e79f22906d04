package gavel.core.book;

import static gavel.core.book.DepositCounter.MAX_HELD_CENTS;

import gavel.core.book.PendingWalks.Walk;
import gavel.wire.Digest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Finds what a commit would add to its key's bids and deposits. That can take a look at millions of lines, so it is done by
 * {@link PendingWalks}, and only for a commit that might not fit. Each key's latest weight is kept for the commit's next try.
 */
final class Scales {
    record Gain(long cents, int bids) {
        static final Gain NOTHING = new Gain(0, 0);

        Gain plus(Gain other) {
            return new Gain(Math.min(cents + other.cents, MAX_HELD_CENTS), bids + other.bids);
        }
    }

    /** Some lines or members, and what the commit gains on each. */
    record Part(Supplier<IntStream> numbers, IntFunction<Gain> gain) {}

    /** @param members how many of its set's have come */
    record Commit(Digest slot, int members) {}

    /** @param version of the key's lines, when the weighing began */
    record Weight(Commit commit, long version, Gain gain) {}

    private final PendingWalks walks;
    private final Map<Integer, Weight> byKey = new HashMap<>();

    Scales(PendingWalks walks) {
        this.walks = walks;
    }

    Optional<Weight> of(int key, Commit commit) {
        return Optional.ofNullable(byKey.get(key))
                .filter(weight -> weight.commit().equals(commit));
    }

    void forget(int key) {
        byKey.remove(key);
    }

    /** A few lines are weighed at once. It does nothing while the key has a walk, so commits cannot pile up work. */
    void weigh(int key, Commit commit, long version, List<Part> parts) {
        if (walks.has(key)) {
            return;
        }
        Gain[] sum = {Gain.NOTHING};
        for (Part part : parts) {
            walks.begin(
                    key,
                    new Walk(
                            part.numbers(),
                            number -> sum[0] = sum[0].plus(part.gain().apply(number))));
        }
        walks.after(List.of(key), () -> byKey.put(key, new Weight(commit, version, sum[0])));
    }
}
