package gavel.cli.validator;

import static gavel.cli.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import gavel.core.host.Peer;
import gavel.node.watch.Health;
import gavel.protocol.Cluster;
import gavel.protocol.file.Json;
import gavel.rehearsal.cluster.Addresses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Four validators in two shards. Every command has the ceremony's cluster file. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MovedMachinesTest {
    private static final List<String> MEMBERS = List.of("a", "b", "c", "d");
    private static final String CLUSTER = " --cluster @1/a/cluster.json";
    private static final String EXCHANGE = CLUSTER + " --key @exchange.key";

    @TempDir
    Path folder;

    private Administrator admin;
    private Cluster cluster;

    @BeforeEach
    void start() throws Exception {
        admin = new Administrator(folder);
        String key = admin.ok("exchange create-key @exchange.key").strip();
        MEMBERS.forEach(name -> admin.init(1, name, 2, ""));
        cluster = admin.holdCeremony(1, MEMBERS, "--name grid --threshold 3 --exchange " + key);
        MEMBERS.forEach(name -> admin.ok("validator genesis @" + config(name, 1)));
        admin.start(IntStream.range(0, 8)
                .mapToObj(i -> config(MEMBERS.get(i / 2), i % 2))
                .toArray(String[]::new));
    }

    @AfterEach
    void stop() {
        admin.close();
    }

    @Test
    void aProcessDoesNotAnswerForAnotherShardAtItsAddress() throws IOException {
        JsonNode file =
                Json.mapper().readTree(folder.resolve("1/a/cluster.json").toFile());
        file.findValues("endpoints").forEach(own -> ((ArrayNode) own).set(1, own.get(0)));
        Json.mapper().writeValue(folder.resolve("stale.json").toFile(), file);

        admin.refused("exchange ready --cluster @stale.json", 3, "its process of another shard answered");
        assertThat(admin.gavel("exchange accounts --key @exchange.key --cluster @stale.json")
                        .exit())
                .isEqualTo(3);
    }

    @Test
    void aShardIsFoundAfterSomeOrAllOfItsMachinesAreRenewed() throws Exception {
        String account = IntStream.range(0, 99)
                .mapToObj(number -> "hydro" + number)
                .filter(name -> cluster.shardOf(name) == 1)
                .findFirst()
                .orElseThrow();
        Files.writeString(folder.resolve("accounts.csv"), admin.ok("account create " + account + " --dir @hydro"));
        Files.writeString(folder.resolve("money.csv"), "account,amount\n" + account + ",500\n");
        Files.writeString(folder.resolve("lots.csv"), "lot,reserve,deposit\nnorth,10,500\n");
        admin.ok("exchange enrol @accounts.csv" + EXCHANGE);
        admin.ok("exchange credit @money.csv --reference first" + EXCHANGE);

        renew("a");
        renew("b");
        eventually(() -> assertThat(admin.ok("exchange ready" + CLUSTER)).contains("4 of 4 validators are ready"));

        renew("c");
        renew("d");
        admin.ok("exchange list @lots.csv --name day --close +1h" + EXCHANGE);
        String third = newConfig("a", "third");
        eventually(() -> admin.refused("validator replace @" + third + " --gone", 2, "still answers"));
        assertThat(admin.ok("bid place north 400 --account @hydro" + CLUSTER)).contains("acknowledged");
    }

    private void renew(String member) throws Exception {
        String next = newConfig(member, "second");
        admin.ok("validator replace @" + next);
        admin.launch(next);
        admin.await(next, Health::ready);
        admin.stop(config(member, 1));
        admin.start();
    }

    private String newConfig(String member, String machine) throws IOException {
        String name = "1/" + member + "/" + machine + ".json";
        ObjectNode config = (ObjectNode)
                Json.mapper().readTree(folder.resolve(config(member, 1)).toFile());
        config.put("data", machine + "-data")
                .putPOJO("endpoint", Addresses.loopback().apply(new Peer(1, 1)));
        Json.mapper().writeValue(folder.resolve(name).toFile(), config);
        return name;
    }

    private static String config(String member, int shard) {
        return "1/" + member + "/validator-" + shard + ".json";
    }
}
