package gavel.client.audit;

import gavel.protocol.file.ReceiptFile;
import gavel.protocol.lane.Tip;
import gavel.protocol.tally.Page;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Status;
import gavel.wire.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The audit's tests are here, not with the client, because they audit what real validators did. */
abstract class OnExportedDays {
    static TwoDays days;

    /** The audits of the two auctions before the busy one. */
    static AuditChain chain;

    /** A copy of the busy day's export, to spoil. */
    Export export;

    Settled day;

    // One of shard 0's bids, and where it counts.
    Lane lane;
    byte[] entries;
    int victim;
    Digest slot;

    @BeforeAll
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    static void run(@TempDir Path folder) throws Exception {
        days = new TwoDays(folder);
        chain = AuditChain.empty(days.cluster);
        for (Export earlier : List.of(days.earlier, days.quiet)) {
            chain = chain.with(audit(earlier, chain).link().orElseThrow());
        }
    }

    @BeforeEach
    void copy(@TempDir Path folder) throws IOException {
        export = new Export(folder);
        for (String name : files()) {
            export.write(name, days.busy.read(name));
        }
        day = Settled.read(days.cluster, export, days.auction);
        Page.Row row = export.read(Export.rows(0)).getFirst().page().rows().get(Page.ROWS / 2);
        Tip tip = day.auction().cut(0).orElseThrow().tip(row.rank().lane()).orElseThrow();
        lane = Lane.read(day, export, 0, tip);
        entries = export.read(Export.entries(0, lane.id()));
        victim = lane.header(row.rank().batch()).first() + row.rank().index();
        slot = row.slot();
    }

    List<RevealedRow> rows(int shard, Status status) {
        return new RowList(day.result(), export.read(Export.rows(shard)))
                .rows()
                .filter(row -> row.status() == status)
                .toList();
    }

    Audit audit() {
        return audit(export, chain);
    }

    static Audit audit(Export export, AuditChain earlier, Digest... trusted) {
        return Audit.of(days.cluster, export, earlier, Set.of(trusted), Progress.NONE);
    }

    Complaint settle(ReceiptFile claim) {
        return Complaint.settle(days.cluster, export, claim);
    }

    static List<String> files() throws IOException {
        return files(days.busy);
    }

    static List<String> files(Export export) throws IOException {
        try (Stream<Path> all = Files.walk(export.folder())) {
            return all.filter(Files::isRegularFile)
                    .map(file -> export.folder().relativize(file).toString())
                    .sorted()
                    .toList();
        }
    }
}
