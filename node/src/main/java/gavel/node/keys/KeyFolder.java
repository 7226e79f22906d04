package gavel.node.keys;

import gavel.crypto.dkg.Transcript;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.tdh2.KeyShare;
import gavel.node.net.TlsIdentity;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.FileFormat;
import gavel.protocol.file.KeyFile;
import gavel.protocol.file.Presence;
import gavel.protocol.file.Vault;
import gavel.wire.Digest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One organisation's secrets: its identity, and its share of each key. It lives apart from the data, and outlasts it. */
public final class KeyFolder {
    private static final FileFormat<Identity> IDENTITY = new FileFormat<>("identity", 1, Identity.class, true);
    private static final FileFormat<Share> SHARE = new FileFormat<>("share", 1, Share.class, true);
    private static final FileFormat<Successor> SUCCESSOR = new FileFormat<>("successor", 1, Successor.class, false);
    private static final String IDENTITY_FILE = "identity.json";

    record Successor(Digest cluster) {}

    public record Identity(KeyFile signing, TlsIdentity tls) {}

    /** All that one ceremony gave this validator. */
    public record Share(ClusterFile cluster, Transcript transcript, KeyShare share) {}

    private final Path path;
    private final Identity identity;

    private KeyFolder(Path path, Identity identity) {
        if (!identity.tls().isPair()) {
            throw new IllegalArgumentException(
                    path.resolve(IDENTITY_FILE) + " is damaged: its TLS key does not match its certificate");
        }
        this.path = path;
        this.identity = identity;
    }

    /** Makes a new identity for a validator on this machine alone. */
    public static KeyFolder create(Path path) {
        return create(path, List.of("localhost", "127.0.0.1"));
    }

    /** Makes a new identity, whose certificate names {@code hosts}. Fails if the folder has one. */
    public static KeyFolder create(Path path, List<String> hosts) {
        SecureRandom random = new SecureRandom();
        return create(
                path, new Identity(KeyFile.of(SigningKey.generate(random)), Certificates.generate(hosts, random)));
    }

    static KeyFolder create(Path path, Identity identity) {
        Vault.write(IDENTITY, path.resolve(IDENTITY_FILE), identity);
        return new KeyFolder(path, identity);
    }

    public static boolean exists(Path path) {
        return Presence.exists(path.resolve(IDENTITY_FILE));
    }

    /** Whether any key is. A ceremony that was given a passphrase leaves an encrypted share beside a plain identity. */
    public static boolean isEncrypted(Path path) {
        return Vault.isEncrypted(path.resolve(IDENTITY_FILE))
                || shareFiles(path).stream().anyMatch(Vault::isEncrypted);
    }

    private static List<Path> shareFiles(Path path) {
        try (Stream<Path> files = Files.list(path)) {
            return files.filter(file -> String.valueOf(file.getFileName()).matches("share-.*\\.json"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static KeyFolder open(Path path) {
        return new KeyFolder(path, Vault.read(IDENTITY, path.resolve(IDENTITY_FILE)));
    }

    public Path path() {
        return path;
    }

    public SigningKey signingKey() {
        return identity.signing().key();
    }

    public TlsIdentity tls() {
        return identity.tls();
    }

    Identity identity() {
        return identity;
    }

    /** The public half, for the roster. */
    public Roster.Member member(String name, List<Roster.Endpoint> endpoints) {
        return new Roster.Member(name, identity.signing().publicKey(), tls().pin(), endpoints);
    }

    /** This identity's number on the roster. */
    public int validatorIn(Roster roster) {
        int validator = IntStream.rangeClosed(1, roster.members().size())
                .filter(v ->
                        roster.member(v).identity().equals(identity.signing().publicKey()))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "the identity in " + path + " is not a member of " + roster.name()));
        if (!roster.member(validator).tlsPin().equals(tls().pin())) {
            throw new IllegalArgumentException(roster.name() + " pins another TLS key than the one in " + path);
        }
        return validator;
    }

    public KeyShare share(Cluster cluster) {
        Path file = shareFile(cluster);
        if (!Presence.exists(file)) {
            throw new IllegalArgumentException(
                    file + " does not exist: join the ceremony, or restore the keys from a backup");
        }
        KeyShare share = Vault.read(SHARE, file).share();
        requireOwn(file, share, cluster);
        return share;
    }

    /**
     * The shares of every ceremony that this identity has finished, oldest epoch first. Each is checked, or a backup
     * could hold a wrong one that nobody finds until it is needed.
     */
    public List<Share> shares() {
        return shareFiles(path).stream()
                .map(this::readOwn)
                .sorted(Comparator.comparingInt(
                        share -> share.cluster().roster().epoch()))
                .toList();
    }

    void add(Share share) {
        Path file = shareFile(share.cluster().cluster());
        if (!Presence.exists(file)) {
            Vault.write(SHARE, file, share);
        }
    }

    /**
     * Whether this shard's data folder has had its genesis. The mark is kept here because it must outlast the data: a
     * second genesis would pass a lost disk off as one that has promised nothing.
     */
    public boolean hadGenesis(Cluster cluster, int shard) {
        return Presence.exists(genesisMark(cluster, shard));
    }

    public void markGenesis(Cluster cluster, int shard) {
        DurableFiles.writeSecret(genesisMark(cluster, shard), new byte[0]);
    }

    /**
     * Whether the administrator consents to this placement, or to a handover to this cluster of that epoch. A folder that was restored,
     * or written before 7.0.0, has no word on which cluster came last, so there every ceremony counts.
     */
    public boolean accepts(int epoch, Digest next) {
        if (Presence.exists(acceptanceMark(next))) {
            return true;
        }
        if (Presence.exists(successorFile(epoch))) {
            return SUCCESSOR.read(successorFile(epoch)).cluster().equals(next);
        }
        Path share = shareFile(epoch, next);
        return Presence.exists(share)
                && Vault.read(SHARE, share).cluster().cluster().id().equals(next);
    }

    public void accept(Digest placement) {
        DurableFiles.writeSecret(acceptanceMark(placement), new byte[0]);
    }

    /** It ends the consent to any other cluster of that epoch, so an order for one that was dropped gets no vote. */
    public void acceptSuccessor(int epoch, Digest cluster) {
        SUCCESSOR.write(successorFile(epoch), new Successor(cluster));
    }

    private Path successorFile(int epoch) {
        return path.resolve("successor-" + epoch + ".json");
    }

    private Path acceptanceMark(Digest cluster) {
        return path.resolve("accepted-" + cluster);
    }

    private Share readOwn(Path file) {
        Share share = Vault.read(SHARE, file);
        requireOwn(file, share.share(), share.cluster().cluster());
        return share;
    }

    private void requireOwn(Path file, KeyShare share, Cluster cluster) {
        if (!share.belongsTo(cluster.key())
                || !cluster.roster()
                        .member(share.validator())
                        .identity()
                        .equals(identity.signing().publicKey())) {
            throw new IllegalArgumentException(
                    file
                            + " is not this validator's share of the cluster's key. Move it away, and restore the keys from a backup");
        }
    }

    private Path genesisMark(Cluster cluster, int shard) {
        int since = cluster.addressesSince(shard);
        return path.resolve("begun-" + label(cluster.roster().epoch(), cluster.id()) + "-shard-" + shard
                + (since == 0 ? "" : "-since-" + since));
    }

    private Path shareFile(Cluster cluster) {
        return shareFile(cluster.roster().epoch(), cluster.id());
    }

    private Path shareFile(int epoch, Digest cluster) {
        return path.resolve("share-" + label(epoch, cluster) + ".json");
    }

    private static String label(int epoch, Digest cluster) {
        return epoch + "-" + cluster.toString().substring(0, 12);
    }
}
