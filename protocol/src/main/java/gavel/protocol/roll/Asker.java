package gavel.protocol.roll;

import gavel.crypto.sign.VerifyingKey;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.Optional;

/**
 * One name in a roll call.
 *
 * @param salt follows from the asker's nonce, so it shows that the roll came after the question, and hides the leaf from other askers
 * @param key absent for one who asks only for the time and the schedule
 */
public record Asker(Digest salt, Optional<VerifyingKey> key) {
    private static final Domain LEAF = new Domain("roll-leaf");

    /** It is public only for its encoding. */
    public record Leaf(Asker asker, Optional<Own> own) {}

    public Digest leaf(Optional<Own> own) {
        return LEAF.hash(new Leaf(this, own));
    }
}
