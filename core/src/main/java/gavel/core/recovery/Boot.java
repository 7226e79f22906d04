package gavel.core.recovery;

import gavel.core.Self;
import gavel.crypto.sign.Signature;
import gavel.protocol.quorum.Checks;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.function.BooleanSupplier;

/** A validator's own word that its process in this shard has started for the {@code number}th time. */
public record Boot(int validator, int number, Signature signature) {
    private static final Domain SIGNED = new Domain("boot");

    static Boot of(Self self, int number) {
        return new Boot(self.validator(), number, self.identity().sign(signed(self, self.validator(), number)));
    }

    BooleanSupplier check(Self self, Checks checks) {
        return checks.signature(validator, signed(self, validator, number), signature);
    }

    private static Digest signed(Self self, int validator, int number) {
        return SIGNED.hash(self.cluster().id(), self.shard(), validator, number);
    }
}
