package gavel.protocol.lane;

import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.quorum.Checks;
import gavel.wire.Domain;
import java.util.function.BooleanSupplier;

/** A header as its lane's owner signed it, so that nobody else can tell a returning voter what it may have voted for. */
public record SignedHeader(BatchHeader header, Signature signature) {
    private static final Domain SIGNED = new Domain("batch-signature");

    public static SignedHeader sign(BatchHeader header, SigningKey owner) {
        return new SignedHeader(header, owner.sign(SIGNED.hash(header.digest())));
    }

    public BooleanSupplier check(Checks checks) {
        return checks.signature(header.lane().owner(), SIGNED.hash(header.digest()), signature);
    }
}
