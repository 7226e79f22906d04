package gavel.client.trader;

import gavel.client.clock.Moment;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Names;
import gavel.protocol.file.FileFormat;
import gavel.protocol.file.KeyFile;
import gavel.protocol.file.Presence;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** All that a trader keeps: the account's name, every key that it has had, an outbox and a cache. */
public record AccountFolder(Path path, String name) {
    private static final FileFormat<Owner> FORMAT = new FileFormat<>("account", 1, Owner.class, false);
    private static final String OWNER_FILE = "account.json";
    private static final String KEY_PREFIX = "key-";
    private static final String KEY_SUFFIX = ".json";

    public record Owner(String account) {}

    public AccountFolder {
        Names.check("account", name);
    }

    /** Makes the folder and a key. If the account is there already, it keeps its keys. */
    public static AccountFolder create(Path path, String name) {
        return create(path, name, Optional.empty());
    }

    /** The same with a key that the account already has, which is all that a new machine needs. */
    public static AccountFolder create(Path path, String name, SigningKey key) {
        return create(path, name, Optional.of(key));
    }

    private static AccountFolder create(Path path, String name, Optional<SigningKey> key) {
        AccountFolder folder = new AccountFolder(path, name);
        if (Presence.exists(path.resolve(OWNER_FILE)) && !open(path).name().equals(name)) {
            throw new IllegalArgumentException(
                    path + " belongs to the account " + open(path).name());
        }
        key.ifPresent(folder::addKey);
        if (folder.keys().isEmpty()) {
            folder.addKey();
        }
        FORMAT.write(path.resolve(OWNER_FILE), new Owner(name));
        return folder;
    }

    public static AccountFolder open(Path path) {
        if (!Presence.exists(path.resolve(OWNER_FILE))) {
            throw new IllegalArgumentException(path + " is not an account's folder: 'gavel account create' makes one");
        }
        return new AccountFolder(path, FORMAT.read(path.resolve(OWNER_FILE)).account());
    }

    /** Newest first. An old one still bids in the auctions that were listed before the exchange changed it. */
    public List<SigningKey> keys() {
        return keyNumbers().reversed().stream()
                .map(this::keyFile)
                .map(KeyFile::read)
                .toList();
    }

    public SigningKey addKey() {
        SigningKey key = SigningKey.generate(new SecureRandom());
        addKey(key);
        return key;
    }

    /** It does nothing if the folder has the key. */
    public void addKey(SigningKey key) {
        if (keys().stream().noneMatch(own -> own.verifyingKey().equals(key.verifyingKey()))) {
            KeyFile.write(keyFile(keyNumbers().stream().reduce(0, Math::max) + 1), key);
        }
    }

    /** Gives an instruction its place in the folder's order, and its start. */
    public Arrival arrive() {
        return Arrivals.add(auctions(), Moment::now, Duration.ZERO);
    }

    /** The same for one that this process got a moment ago, after so long on its way. It overrides nothing that was given meanwhile. */
    public Arrival arrive(Moment given, Duration heldUp) {
        return Arrivals.add(auctions(), () -> given, heldUp);
    }

    /** The outboxes and the caches. */
    Path auctions() {
        return path.resolve("auctions");
    }

    /** Where a release before 4.0.0 kept an auction's bids. */
    Path oldBids(Digest auction) {
        return path.resolve("bids").resolve(auction.toString());
    }

    /** They may have gaps, since a trader may delete a key that is out of use. */
    private List<Integer> keyNumbers() {
        return NumberedFiles.in(path, KEY_PREFIX, KEY_SUFFIX);
    }

    private Path keyFile(int number) {
        return path.resolve(KEY_PREFIX + number + KEY_SUFFIX);
    }
}
