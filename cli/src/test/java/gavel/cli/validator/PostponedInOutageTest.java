package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.message.LogMessage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The quorum returns while a postponement waits for it, and first logs a withdrawal of lots that was held. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PostponedInOutageTest {
    private static final List<String> MEMBERS = List.of("a", "b", "c", "d");
    private static final String CLUSTER = " --cluster @1/a/cluster.json";
    private static final String EXCHANGE = CLUSTER + " --key @exchange.key";
    private static final String REASON = "Thunderstorm";

    @Test
    void theWithdrawnLotStaysOut(@TempDir Path folder) throws Exception {
        try (Administrator admin = new Administrator(folder)) {
            String key = admin.ok("exchange create-key @exchange.key").strip();
            MEMBERS.forEach(name -> admin.init(1, name, 1, ""));
            admin.holdCeremony(1, MEMBERS, "--name grid --threshold 3 --exchange " + key);
            String[] configs = MEMBERS.stream()
                    .map(name -> "1/" + name + "/validator-0.json")
                    .toArray(String[]::new);
            admin.start(configs);
            Files.writeString(folder.resolve("lots.csv"), "lot,reserve\nnorth,10\nsouth,10\n");
            admin.ok("exchange list @lots.csv --name day --close +1h" + EXCHANGE);
            admin.ok("auction lots --auction day" + CLUSTER);

            // They hear nothing until one passes the cancellation on.
            AtomicBoolean cutOff = new AtomicBoolean(true);
            for (String config : configs) {
                admin.deafen(config, (_, message) -> {
                    if (message instanceof LogMessage && message.toString().contains(REASON)) {
                        cutOff.set(false);
                    }
                    return cutOff.get();
                });
            }
            admin.refused("exchange withdraw-lots day north" + EXCHANGE, 3, "held by");
            admin.ok("exchange postpone @lots.csv --name day --close +2h --reason " + REASON + EXCHANGE);

            assertThat(admin.ok("auction lots --auction day" + CLUSTER))
                    .contains("south")
                    .doesNotContain("north");
        }
    }
}
