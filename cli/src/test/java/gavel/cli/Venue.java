package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import gavel.cli.Market.Ran;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Edition;
import gavel.protocol.Money;
import gavel.protocol.file.Json;
import gavel.protocol.file.KeyFile;
import gavel.rehearsal.cluster.Addresses;
import gavel.rehearsal.cluster.ClusterFolder;
import gavel.rehearsal.cluster.EmbeddedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A cluster for one history or one life, so that it can have the clocks and the weather to itself. */
final class Venue implements AutoCloseable {
    final Weather weather = new Weather();

    private final Path folder;
    private final EmbeddedCluster cluster;
    private final Network network;
    private final Client client;

    Venue(Path folder) throws Exception {
        this(folder, Edition.NEWEST);
    }

    /** Its auctions have these rules, as one has that was listed before an upgrade. */
    Venue(Path folder, Edition rules) throws Exception {
        this.folder = folder;
        weather.rules = rules;
        ClusterFolder keys = ClusterFolder.create(folder.resolve("cluster"), 4, 3, 1, Addresses.loopback());
        cluster = new EmbeddedCluster(keys.under(rules), weather::clock, weather, weather::lets);
        network = new Network(cluster.folder().cluster());
        client = network.client();
    }

    Client client() {
        return client;
    }

    Client newClient() {
        return network.client();
    }

    Path path(String name) {
        return folder.resolve(name);
    }

    Path exchangeKey() {
        return cluster.folder().exchangeKeyFile();
    }

    /** Returns the new account's folder. */
    Path enrol(String account, int euros) {
        Path home = path(account);
        ok("exchange", "enrol", file(ok("account", "create", account, "--dir", home)));
        ok("exchange", "credit", file("account,amount\n" + account + "," + euros), "--reference", account);
        return home;
    }

    /** By the exchange's books. */
    Money charged(String account) {
        SigningKey exchange = KeyFile.read(exchangeKey());
        return Futures.await(client.reader().balances(exchange, Optional.empty())).stream()
                .filter(balance -> balance.account().equals(account))
                .findFirst()
                .orElseThrow()
                .charged();
    }

    /** Does nothing if the validators' clocks have passed it. */
    void advanceTo(Instant time) {
        if (weather.now().isBefore(time)) {
            weather.advanceClocks(Instant.now().until(time));
        }
    }

    Path file(String content) {
        try {
            return Files.writeString(Files.createTempFile(folder, "file", ".csv"), content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Ran run(Map<String, Object> defaults, List<String> words) {
        return Market.gavel(cluster, defaults, words);
    }

    String ok(Object... words) {
        Ran ran = run(Map.of(), List.of(words).stream().map(Object::toString).toList());
        assertThat(ran.exit()).as("%s: %s", List.of(words), ran).isZero();
        return ran.out();
    }

    static JsonNode json(String text) {
        return Json.decode(JsonNode.class, text);
    }

    @Override
    public void close() {
        network.close();
        cluster.close();
    }
}
