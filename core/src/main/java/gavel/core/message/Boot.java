package gavel.core.message;

import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Address;
import gavel.protocol.Cluster;
import gavel.protocol.Move;
import gavel.protocol.quorum.Checks;
import gavel.wire.Added;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * A validator's own word that its process in this shard has started for the {@code number}th time.
 *
 * @param start absent from those that releases up to 5.0.0 stored
 */
public record Boot(@Added Optional<Start> start, int validator, int number, Signature signature) {
    private static final Domain SIGNED = new Domain("boot");

    /** A shard that is added again counts its boots anew, so those of its former processes must not pass for its own. */
    private static final Domain IN_ADDED_SHARD = new Domain("boot-in-added-shard");

    /**
     * What sets one start apart.
     *
     * @param nonce tells apart two processes that take the same number
     * @param move the one that names its machine, unless that has always been the cluster file's
     */
    public record Start(long nonce, Optional<Move> move) {}

    public Boot {
        if (validator < 1) {
            throw new IllegalArgumentException("no validator has the number " + validator);
        }
    }

    public static Boot sign(Cluster cluster, int shard, int validator, int number, Start start, SigningKey identity) {
        Optional<Start> named = Optional.of(start);
        return new Boot(named, validator, number, identity.sign(signed(cluster, shard, validator, number, named)));
    }

    public Optional<Move> move() {
        return start.flatMap(Start::move);
    }

    public Address address() {
        return move().map(Move::address).orElse(Address.LISTED);
    }

    public BooleanSupplier check(Cluster cluster, int shard, Checks checks) {
        return checks.signature(validator, signed(cluster, shard, validator, number, start), signature);
    }

    private static Digest signed(Cluster cluster, int shard, int validator, int number, Optional<Start> start) {
        Digest boot = start.map(it -> SIGNED.hash(cluster.id(), shard, validator, number, it))
                .orElseGet(() -> SIGNED.hash(cluster.id(), shard, validator, number));
        int since = cluster.addressesSince(shard);
        return since == 0 ? boot : IN_ADDED_SHARD.hash(boot, since);
    }
}
