package gavel.protocol.api;

import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.wire.Domain;
import gavel.wire.MalformedException;
import gavel.wire.Wire;
import java.time.Duration;
import java.util.HexFormat;

/** Shows for a few minutes that a reader holds a key. It lets the reader see balances and confidential rows, and change nothing. */
public record Pass(VerifyingKey key, long timeNs, Signature signature) {
    /** How far a pass's time may be from a validator's clock, either way. */
    public static final Duration LIFE = Duration.ofMinutes(5);

    /** How old the exchange's may be for the evidence of an auction that had closed by then, since a large export takes its time. */
    public static final Duration EXPORT_LIFE = Duration.ofHours(1);

    private static final Domain SIGNED = new Domain("pass");
    private static final String SCHEME = "Gavel ";

    public static Pass sign(Cluster cluster, SigningKey key, long nowNs) {
        return new Pass(key.verifyingKey(), nowNs, key.sign(SIGNED.hash(cluster.id(), nowNs)));
    }

    /** Reads an Authorization header, or throws IllegalArgumentException. */
    public static Pass parse(String header) {
        if (!header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            throw new MalformedException("the Authorization scheme is not Gavel");
        }
        return Wire.decode(Pass.class, HexFormat.of().parseHex(header.substring(SCHEME.length())));
    }

    public String header() {
        return SCHEME + HexFormat.of().formatHex(Wire.encode(this));
    }

    public boolean isCurrent(long nowNs, Duration life) {
        return timeNs >= nowNs - life.toNanos() && timeNs <= nowNs + LIFE.toNanos();
    }

    public boolean verify(Cluster cluster) {
        return key.verify(SIGNED.hash(cluster.id(), timeNs), signature);
    }
}
