package gavel.client.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import gavel.client.audit.Complaint.Verdict;
import gavel.client.audit.Finding.Kind;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.file.Json;
import gavel.protocol.lane.LaneId;
import gavel.wire.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An export whose files differ from what the validators signed. */
class DamagedExportTest extends OnExportedDays {
    @Test
    void noShardLaneOrPageCanBeLeftOutRepeatedOrSwapped() {
        assertEachPartCounts(Export.rows(0), export.read(Export.rows(1)));
        assertEachPartCounts(Export.rows(1), days.quiet.read(Export.rows(1)));
        assertEachPartCounts(Export.LOG, days.quiet.read(Export.LOG));
        LaneId other = day.cut(1).getFirst().lane();
        assertEachPartCounts(Export.headers(0, lane.id()), export.read(Export.headers(1, other)));
        assertFails(Export.keys(0, lane.id()), export.read(Export.keys(1, other)));
        assertFails(Export.RESERVES, days.quiet.read(Export.RESERVES));
        assertFails(Export.BALANCES, days.quiet.read(Export.BALANCES));
    }

    @ParameterizedTest
    @ValueSource(
            ints = {
                0,
                Entries.LOT_AT + 1,
                Entries.KEY_AT,
                Entries.DEPOSIT_AT + 7,
                Entries.U_AT,
                Entries.BODY_AT,
                Entries.PROOF_AT,
                Entries.SIZE - 9
            })
    void aBidChangedAnywhereIsNamed(int offset) {
        entries[victim * Entries.SIZE + offset] ^= 1;
        assertNamed(Kind.CHANGED, slot, entries);
    }

    @Test
    void oneWithNewerRulesHasAVersionThatOlderAuditorsRefuse() {
        assertThat(Json.decode(JsonNode.class, export.read("export.json"))
                        .path("version")
                        .asInt())
                .isEqualTo(3);
    }

    @Test
    void aDroppedBidIsNamed() {
        assertNamed(Kind.DROPPED, slot, splice(victim + 1, Entries.NONE));
    }

    @Test
    void anAddedBidIsNamed() {
        Sealer.Bidder stranger = new Sealer.Bidder(SigningKey.generate(new Random(1)), 0);
        Entries extra = new Sealer(days.cluster, days.auction)
                .seal(
                        List.of(Sealer.Value.withdrawal(stranger, 0, Line.FIRST, Revision.at(0), Entries.NO_MARK)),
                        new Random(1));
        assertNamed(Kind.ADDED, extra.slot(days.auction, 0, 0), splice(victim, extra));
    }

    @Test
    void aRepeatedBidIsNamed() {
        assertNamed(Kind.ADDED, slot, splice(victim, new Entries(entries).only(victim)));
    }

    @Test
    void noFileCanLoseOrChangeABitUnnoticed() throws IOException {
        Random random = new Random(2);
        for (String name : files()) {
            byte[] real = export.read(name);
            if (name.endsWith(".json") || real.length == 0) {
                continue;
            }
            for (int round = 0; round < 4; round++) {
                byte[] spoiled = round == 0 ? Arrays.copyOf(real, real.length - 1) : real.clone();
                int at = random.nextInt(real.length);
                if (round > 0) {
                    spoiled[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                }
                export.write(name, spoiled);
                assertThat(audit().passed())
                        .as("%s, round %d, byte %d", name, round, at)
                        .isFalse();
            }
            Files.delete(export.folder().resolve(name));
            assertThat(audit().findings()).contains(Finding.of(Kind.FILE, name + " is missing"));
            export.write(name, real);
        }
    }

    private <T> void assertEachPartCounts(Export.Parts<T> file, List<T> foreign) {
        List<T> real = export.read(file);
        assertFails(file, foreign);
        assertFails(file, real.subList(1, real.size()));
        assertFails(file, real.subList(0, real.size() - 1));
        assertFails(
                file, Stream.concat(real.stream(), Stream.of(real.getLast())).toList());
        if (real.size() > 1) {
            assertFails(file, real.reversed());
        }
    }

    /** The audit fails, and no damage makes a true receipt look lost or false. */
    private <T> void assertFails(Export.Parts<T> file, List<T> doctored) {
        byte[] real = export.read(file.name());
        export.write(file, doctored);
        assertThat(audit().passed()).as(file.name()).isFalse();
        assertThat(List.of(days.receipts.getFirst(), days.receipts.getLast()))
                .allSatisfy(claim -> assertThat(settle(claim).verdict()).isIn(Verdict.COUNTED, Verdict.UNDECIDED));
        export.write(file.name(), real);
    }

    /** The lane up to the victim, then {@code insert}, then the lane from {@code resume} on. */
    private byte[] splice(int resume, Entries insert) {
        Entries all = new Entries(entries);
        return Entries.concat(List.of(all.slice(0, victim), insert, all.slice(resume, all.count())))
                .bytes();
    }

    private void assertNamed(Kind kind, Digest named, byte[] spoiled) {
        export.write(Export.entries(0, lane.id()), spoiled);
        Audit audit = audit();
        assertThat(audit.passed()).isFalse();
        assertThat(audit.findings().stream().filter(found -> found.kind() != Kind.FILE))
                .extracting(Finding::kind, found -> found.slot().orElseThrow())
                .containsExactly(tuple(kind, named));
    }
}
