package gavel.crypto.group;

import java.util.List;

/** One element that is multiplied often, such as a generator or a public key. Safe to share between threads. */
public interface FixedBase {
    /** The element, as a batch of one. */
    Points point();

    /** The element times each scalar. Constant time. */
    Points multiply(List<Scalar> secrets);

    default Element multiply(Scalar secret) {
        return multiply(List.of(secret)).element();
    }
}
