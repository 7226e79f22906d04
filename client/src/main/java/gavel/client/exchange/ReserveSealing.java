package gavel.client.exchange;

import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.Sealer;
import gavel.protocol.file.DurableFiles;
import gavel.protocol.ledger.Instruction;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * Seals reserves so that the same ones with the same salt give the same ciphertexts, which is how the exchange tells a repeat
 * from a correction without opening anything. Whoever can do that can check a guess, so the key must not be enough for it.
 */
public final class ReserveSealing {
    private static final Domain SEED = new Domain("salted-reserve-seed");
    private static final Domain STREAM = new Domain("reserve-randomness");

    /** For listings whose salt is kept nowhere. It ends with the process. */
    public static final byte[] UNKEPT_SALT = newSalt();

    private ReserveSealing() {}

    /** One that cannot be read is never written over. Without it a repeat is refused, and does no harm. */
    private static Optional<byte[]> keptSalt(Path folder, Digest auction) {
        try {
            return Optional.of(Files.readAllBytes(folder.resolve(auction.toString())));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** The auction's salt in this folder, which is made if there is none. */
    public static byte[] salt(Path folder, Digest auction) {
        return keptSalt(folder, auction).orElseGet(() -> {
            byte[] salt = newSalt();
            try {
                DurableFiles.createSecret(folder.resolve(auction.toString()), salt);
                return salt;
            } catch (UncheckedIOException _) {
                // Another command was quicker, or the folder is not this user's to write. That must not keep the lots
                // off the market.
                return keptSalt(folder, auction).orElse(UNKEPT_SALT);
            }
        });
    }

    public static Instruction.ListAuction terms(
            Cluster cluster, SigningKey exchange, byte[] salt, Listing listing, List<Money> reserves) {
        Digest auction = listing.id(cluster);
        MessageDigest secrets = SEED.start();
        secrets.update(exchange.seed());
        secrets.update(auction.bytes());
        reserves.forEach(reserve -> secrets.update(Amounts.encode(reserve)));
        Digest seed = Digest.read(secrets.digest(salt), 0);
        AtomicLong counter = new AtomicLong();
        RandomGenerator random =
                () -> STREAM.hash(seed, counter.getAndIncrement()).w0();
        return new Instruction.ListAuction(listing, new Sealer(cluster, auction).reserves(reserves, random));
    }

    private static byte[] newSalt() {
        byte[] salt = new byte[Digest.SIZE];
        new SecureRandom().nextBytes(salt);
        return salt;
    }
}
