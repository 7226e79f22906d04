package gavel.cli.validator;

import static gavel.cli.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.Table;
import gavel.node.Maintenance;
import gavel.node.NodeConfig;
import gavel.node.store.Database;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.BatchV1;
import gavel.rehearsal.cluster.Folders;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An auction that was cancelled under 1.2.0, whose stores have each certificate inside the next batch. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OldCancellationTest {
    private static final Table<BatchV1> BATCHES = new Table<>("batch", BatchV1.class);
    private static final List<String> VALIDATORS = MidAuctionUpgradeTest.VALIDATORS;
    private static final String[] FIRST_SHARD =
            VALIDATORS.stream().map("1/%s/validator-0.json"::formatted).toArray(String[]::new);

    @TempDir
    Path folder;

    private Administrator admin;
    private Digest cancelled;

    @BeforeEach
    void copy() throws IOException {
        Folders.copy(ReleasesTest.RELEASES.resolve("1.2.0").resolve(MidAuctionUpgradeTest.FOLDER), folder);
        MidAuctionUpgradeTest.move(folder);
        admin = new Administrator(folder);
        try (Maintenance stopped = new Maintenance(NodeConfig.read(folder.resolve(FIRST_SHARD[0])))) {
            cancelled = stopped.archivable().stream()
                    .filter(ended -> ended.cancelled().isPresent())
                    .findFirst()
                    .orElseThrow()
                    .id();
        }
    }

    @AfterEach
    void stop() {
        admin.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewDiskGetsItsBids(boolean ownersDiedAfterTheirLastReceipts) throws Exception {
        if (ownersDiedAfterTheirLastReceipts) {
            VALIDATORS.forEach(this::loseLastCertificates);
        }
        String replaced = VALIDATORS.getFirst();
        List<BatchId> withBids = batchesWithBids(replaced);
        assertThat(withBids).isNotEmpty();
        Folders.delete(store(replaced));

        admin.start(FIRST_SHARD);
        admin.stop(FIRST_SHARD);
        assertThat(batchesWithBids(replaced)).containsAll(withBids);
    }

    @Test
    void aFolderThatWasToldOfNoBidsLearnsOfThemWhenTheirHolderComesUp() throws Exception {
        String[] all = MidAuctionUpgradeTest.CONFIGS;
        for (String validator : VALIDATORS.subList(0, 3)) {
            loseTheAuction(store(validator));
            loseTheAuction(folder.resolve("1/" + validator + "/data/shard-1/epoch-1"));
        }
        Folders.delete(folder.resolve("anna/bids"));
        String list = "bid list --csv --auction " + cancelled + MidAuctionUpgradeTest.as("anna");
        admin.start(Arrays.copyOf(all, 6));
        eventually(() -> assertThat(admin.ok(list).lines()).hasSize(1));
        assertThat(admin.gavel(list).notes()).doesNotContain("more entries");

        admin.start(Arrays.copyOfRange(all, 6, 8));
        // Only the folder that sealed an old entry can list it, so this one is told how many there are.
        eventually(() -> assertThat(admin.gavel(list))
                .returns(0, Administrator.Ran::exit)
                .matches(ran -> ran.notes().contains("has 1 more entries")));
    }

    @Test
    void aRunningProcessArchivesItThoughAPeerWillNeverGiveItsCopy() throws Exception {
        String archive = "validator archive --to @shelf --keep 0 @";
        admin.ok(archive + FIRST_SHARD[0]);
        admin.start(FIRST_SHARD);
        admin.ok(archive + FIRST_SHARD[1]);
        admin.stop(FIRST_SHARD);
        assertThat(batchesWithBids(VALIDATORS.get(1))).isEmpty();
    }

    private void loseTheAuction(Path store) {
        try (Database database = new Database(store)) {
            database.write(
                    Stream.of("batch", "tip", "promise")
                            .map(table -> new Database.Delete(new Table<>(table, byte[].class).key(cancelled)))
                            .toList(),
                    true);
        }
    }

    private List<BatchId> batchesWithBids(String validator) {
        try (Database database = new Database(store(validator))) {
            return batches(database).stream()
                    .filter(batch -> batch.entries().count() > 0)
                    .map(BatchV1::id)
                    .toList();
        }
    }

    private void loseLastCertificates(String validator) {
        try (Database database = new Database(store(validator))) {
            List<BatchId> all = batches(database).stream().map(BatchV1::id).toList();
            List<Database.Delete> tops = all.stream()
                    .filter(id -> all.stream()
                            .noneMatch(other -> other.lane().equals(id.lane()) && other.number() > id.number()))
                    .map(id -> new Database.Delete(BATCHES.key(cancelled, id.lane(), id.number())))
                    .toList();
            database.write(tops, true);
        }
    }

    private List<BatchV1> batches(Database database) {
        List<BatchV1> batches = new ArrayList<>();
        database.scan(BATCHES.key(cancelled), (_, value) -> batches.add(Wire.decode(BatchV1.class, value)));
        return batches;
    }

    private Path store(String validator) {
        return folder.resolve("1/" + validator + "/data/shard-0/epoch-1");
    }
}
