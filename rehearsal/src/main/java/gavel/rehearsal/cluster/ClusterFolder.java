package gavel.rehearsal.cluster;

import gavel.core.host.Peer;
import gavel.crypto.sign.SigningKey;
import gavel.node.keys.KeyFolder;
import gavel.node.store.DataFolder;
import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.Roster;
import gavel.protocol.Roster.Endpoint;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.KeyFile;
import gavel.rehearsal.files.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The keys and public files of a whole test cluster. A real cluster has no such folder: each organisation keeps its
 * own keys.
 */
public record ClusterFolder(Path dir) {
    /** Makes the identities, the exchange's key and the roster. The ceremony is still to be held. */
    public static ClusterFolder create(
            Path dir, int validators, int threshold, int shards, Function<Peer, Endpoint> addresses)
            throws IOException {
        return create(
                dir,
                Optional.empty(),
                SigningKey.generate(new SecureRandom()),
                validators,
                threshold,
                shards,
                addresses);
    }

    /** The same for the next epoch, which keeps the exchange and the size. */
    public ClusterFolder successor(Path in, int shards, Function<Peer, Endpoint> addresses) throws IOException {
        Roster old = roster();
        return create(
                in,
                Optional.of(cluster()),
                exchange(),
                old.members().size(),
                cluster().quorum(),
                shards,
                addresses);
    }

    /** Call it before the ceremony. */
    public ClusterFolder under(Edition rules) {
        ClusterFile.ROSTER.write(rosterFile(), roster().under(rules));
        return this;
    }

    /** Has every administrator accept a handover to that cluster. */
    public void accept(Cluster next) {
        for (int validator = 1; validator <= roster().members().size(); validator++) {
            KeyFolder.open(keys(validator)).accept(next.id());
        }
    }

    private static ClusterFolder create(
            Path dir,
            Optional<Cluster> previous,
            SigningKey exchange,
            int validators,
            int threshold,
            int shards,
            Function<Peer, Endpoint> addresses)
            throws IOException {
        ClusterFolder folder = new ClusterFolder(Files.createDirectories(dir).toAbsolutePath());
        KeyFile.write(folder.exchangeKeyFile(), exchange);
        List<Roster.Member> members = new ArrayList<>();
        for (int validator = 1; validator <= validators; validator++) {
            members.add(KeyFolder.create(folder.keys(validator))
                    .member(name(validator), endpoints(validator, shards, addresses)));
        }
        ClusterFile.ROSTER.write(
                folder.rosterFile(),
                new Roster(
                        "rehearsal",
                        previous.map(it -> it.roster().epoch()).orElse(0) + 1,
                        threshold,
                        shards,
                        exchange.verifyingKey(),
                        previous.map(Cluster::id),
                        members));
        return folder;
    }

    public Roster roster() {
        return ClusterFile.ROSTER.read(rosterFile());
    }

    /** What the ceremony made. */
    public Cluster cluster() {
        return ClusterFile.read(clusterFile());
    }

    public SigningKey exchange() {
        return KeyFile.read(exchangeKeyFile());
    }

    /** The copy for clients. Every validator has an equal one. */
    public Path clusterFile() {
        return clusterFile(1);
    }

    public Path exchangeKeyFile() {
        return dir.resolve("exchange.key");
    }

    /** Every process, or those on one host. A spare is in {@link DataFolder#NO_SHARD}. */
    public List<Peer> processes(Predicate<String> onHost) {
        Roster roster = roster();
        List<Endpoint> spares = spares();
        return IntStream.rangeClosed(1, roster.members().size())
                .boxed()
                .flatMap(validator -> IntStream.range(spares.isEmpty() ? 0 : DataFolder.NO_SHARD, roster.shards())
                        .mapToObj(shard -> new Peer(validator, shard)))
                .filter(peer -> onHost.test((peer.shard() == DataFolder.NO_SHARD
                                ? spares.get(peer.validator() - 1)
                                : roster.member(peer.validator()).endpoints().get(peer.shard()))
                        .host()))
                .toList();
    }

    /** Gives each validator a spare, at the address that a shard after the last would have. */
    public void placeSpares(Function<Peer, Endpoint> addresses) throws IOException {
        Roster roster = roster();
        JsonFiles.write(
                sparesFile(),
                IntStream.rangeClosed(1, roster.members().size())
                        .mapToObj(validator -> addresses.apply(new Peer(validator, roster.shards())))
                        .toList());
    }

    /** Validator 1's first, or none. */
    public List<Endpoint> spares() {
        return Files.exists(sparesFile()) ? List.of(JsonFiles.read(sparesFile(), Endpoint[].class)) : List.of();
    }

    private Path sparesFile() {
        return dir.resolve("spares.json");
    }

    /** Gives every process a new address, after the ceremony. */
    public void move(Function<Peer, Endpoint> addresses) {
        Cluster old = cluster();
        List<Roster.Member> members = new ArrayList<>();
        for (Roster.Member member : old.roster().members()) {
            members.add(new Roster.Member(
                    member.name(),
                    member.identity(),
                    member.tlsPin(),
                    endpoints(members.size() + 1, old.shards(), addresses)));
        }
        Roster roster = old.roster().withMembers(members);
        ClusterFile.ROSTER.write(rosterFile(), roster);
        IntStream.rangeClosed(1, old.size())
                .forEach(validator -> ClusterFile.write(clusterFile(validator), new Cluster(roster, old.key())));
    }

    Path rosterFile() {
        return dir.resolve("roster.json");
    }

    Path clusterFile(int validator) {
        return dir.resolve(name(validator)).resolve("cluster.json");
    }

    Path keys(int validator) {
        return dir.resolve(name(validator)).resolve("keys");
    }

    private static String name(int validator) {
        return "validator-" + validator;
    }

    private static List<Endpoint> endpoints(int validator, int shards, Function<Peer, Endpoint> addresses) {
        return IntStream.range(0, shards)
                .mapToObj(shard -> addresses.apply(new Peer(validator, shard)))
                .toList();
    }
}
