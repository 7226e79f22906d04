package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import gavel.core.host.Peer;
import gavel.protocol.file.Json;
import gavel.rehearsal.cluster.Addresses;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The old machine stops between {@code validator replace} and the new one's start. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OrphanedReplacementTest {
    private static final List<String> MEMBERS = List.of("a", "b", "c", "d");
    private static final String OLD = "1/a/validator-0.json";
    private static final String NEW = "1/a/new.json";

    @TempDir
    Path folder;

    @Test
    void theDoctorNamesTheRemedy() throws Exception {
        try (Administrator admin = new Administrator(folder)) {
            String key = admin.ok("exchange create-key @exchange.key").strip();
            MEMBERS.forEach(name -> admin.init(1, name, 1, ""));
            admin.holdCeremony(1, MEMBERS, "--name grid --threshold 3 --exchange " + key);
            admin.start(MEMBERS.stream()
                    .map(name -> "1/" + name + "/validator-0.json")
                    .toArray(String[]::new));
            ObjectNode config =
                    (ObjectNode) Json.mapper().readTree(folder.resolve(OLD).toFile());
            config.put("data", "new-data")
                    .putPOJO("endpoint", Addresses.loopback().apply(new Peer(1, 0)));
            Json.mapper().writeValue(folder.resolve(NEW).toFile(), config);
            admin.ok("validator replace @" + NEW);
            admin.stop(OLD);
            admin.launch(NEW);

            assertThat(admin.gavel("validator doctor @" + NEW).text()).contains("--gone");
        }
    }
}
