package gavel.crypto.dkg;

import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SigningKey;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Wire;

/** A ceremony's one kind of message. It is meant for every validator, holds no readable secret, and may be relayed. */
public record Signed(int sender, Statement statement, Signature signature) {
    private static final Domain SIGNED = new Domain("ceremony-statement");

    static Signed sign(Roster roster, int sender, SigningKey identity, Statement statement) {
        return new Signed(sender, statement, identity.sign(digest(roster, sender, statement)));
    }

    boolean verify(Roster roster) {
        return roster.has(sender) && roster.identity(sender).verify(digest(roster, sender, statement), signature);
    }

    private static Digest digest(Roster roster, int sender, Statement statement) {
        return SIGNED.hash(roster.id(), sender, Wire.encode(Statement.class, statement));
    }
}
