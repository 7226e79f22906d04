package gavel.crypto.group;

import java.util.BitSet;
import java.util.List;

/**
 * Equations of one shape, each saying that a sum of terms is the identity. Each call adds one term to every equation:
 * equation i takes position i. It returns the longer equations and leaves these as they are. All inputs must be
 * public. For a Schnorr proof, fG = w + eu, that is
 *
 * <pre>group.equations(n).plus(w).plus(u, e).minus(group.generator(), f).holding()</pre>
 */
public interface Equations {
    Equations plus(Points points);

    Equations plus(Points points, List<Scalar> coefficients);

    Equations minus(FixedBase base, List<Scalar> coefficients);

    /** Starts a further equation at each position. Checking them together costs less than one after the other. */
    Equations and();

    /**
     * The positions whose equations all hold, wrong with a chance of about 2^-128. However many are false, this
     * costs little more than checking each alone.
     */
    BitSet holding();
}
