package gavel.crypto.tdh2;

import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import java.lang.ref.WeakReference;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What {@link Tdh2#check} found, and the only thing that a share can be made of. Shares and keys are given for the
 * valid ciphertexts alone, in order. It does not say that they may be opened: that depends on their labels.
 */
public final class CheckedCiphertexts {
    private final ThresholdKey key;
    private final int count;
    private final BitSet valid;
    private final Elements u;

    /** Weak, because a decoded point takes five times the memory. The share usually follows before any collection. */
    private volatile WeakReference<Points> decoded;

    CheckedCiphertexts(ThresholdKey key, int count, BitSet valid, Elements u, @Nullable Points points) {
        this.key = key;
        this.count = count;
        this.valid = valid;
        this.u = u;
        decoded = new WeakReference<>(points);
    }

    /** What one check of both runs would have found. */
    public CheckedCiphertexts followedBy(CheckedCiphertexts more) {
        if (!key.equals(more.key)) {
            throw new IllegalArgumentException("the runs were checked under different keys");
        }
        BitSet both = valid();
        more.valid.stream().forEach(position -> both.set(count + position));
        return new CheckedCiphertexts(
                key,
                count + more.count,
                both,
                u.followedBy(more.u),
                Group.standard().concat(List.of(points(), more.points())));
    }

    /** Some of the valid ones, by their numbers among those. */
    public CheckedCiphertexts select(int[] ranks) {
        BitSet all = new BitSet();
        all.set(0, ranks.length);
        Points points = decoded.get();
        return new CheckedCiphertexts(
                key, ranks.length, all, u.select(ranks), points == null ? null : points.select(ranks));
    }

    public ThresholdKey key() {
        return key;
    }

    /** The positions whose proof holds for their label. */
    public BitSet valid() {
        return (BitSet) valid.clone();
    }

    public int validCount() {
        return u.size();
    }

    /** Empty if the claim does not have one valid element for each ciphertext. */
    public Optional<Fold> fold(Claim claim) {
        return claim.elements().decode(validCount()).map(points -> new Fold(this, claim, points));
    }

    /** Each point less {@code blind} times its ciphertext's u. The blind must have been released. */
    public Points unblind(Points blinded, Scalar blind) {
        return blind.isZero() ? blinded : blinded.subtract(points().multiplyPublic(blind));
    }

    /** The u of each valid ciphertext. */
    public Elements u() {
        return u;
    }

    Points points() {
        Points points = decoded.get();
        if (points == null) {
            points = Group.standard().decode(u.packed());
            decoded = new WeakReference<>(points);
        }
        return points;
    }
}
