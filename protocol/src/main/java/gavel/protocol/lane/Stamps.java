package gavel.protocol.lane;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * One lane's stamps. A batch has the earliest that is given for it or for any batch above it, so stamps never fall
 * along a lane. Only what decides some batch's stamp is kept.
 */
public final class Stamps<T extends Stamped> {
    /** Numbers and stamps both rise along it. */
    private final List<T> rising = new ArrayList<>();

    /** Says whether this was news. */
    public boolean add(T stamped) {
        if (reaches(stamped)) {
            return false;
        }
        int to = firstFrom(stamped.number());
        int from = to;
        if (to < rising.size() && rising.get(to).number() == stamped.number()) {
            to++;
        }
        while (from > 0 && rising.get(from - 1).stampNs() >= stamped.stampNs()) {
            from--;
        }
        if (from < to) {
            rising.subList(from, to).clear();
        }
        rising.add(from, stamped);
        return true;
    }

    /** What gives this batch its stamp. */
    public Optional<T> of(int number) {
        int at = firstFrom(number);
        return at < rising.size() ? Optional.of(rising.get(at)) : Optional.empty();
    }

    /** Whether it has something as high and as early. */
    public boolean reaches(Stamped other) {
        int at = firstFrom(other.number());
        return at < rising.size() && rising.get(at).stampNs() <= other.stampNs();
    }

    /** The highest batch below this one that has a stamp of its own, or 0. */
    public int below(int number) {
        int at = firstFrom(number);
        return at == 0 ? 0 : rising.get(at - 1).number();
    }

    /** The highest batch with a stamp, or 0. */
    public int height() {
        return rising.isEmpty() ? 0 : rising.getLast().number();
    }

    /** Lowest first. It is a live view. */
    public Collection<T> all() {
        return Collections.unmodifiableCollection(rising);
    }

    public void removeIf(Predicate<T> spent) {
        rising.removeIf(spent);
    }

    /** A lane has thousands of stamps and nearly every question is about its last few, so the search begins there. */
    private int firstFrom(int number) {
        int high = rising.size();
        int low = high - 1;
        for (int step = 1; low >= 0 && rising.get(low).number() >= number; step *= 2) {
            high = low;
            low -= step;
        }
        for (low = Math.max(low + 1, 0); low < high; ) {
            int middle = (low + high) >>> 1;
            if (rising.get(middle).number() >= number) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return high;
    }
}
