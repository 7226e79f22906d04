package gavel.client.audit;

import gavel.client.Credential;
import gavel.client.read.AuditReader;
import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.ledger.Checkpoint;
import gavel.protocol.ledger.Snapshot;
import gavel.protocol.log.Block;
import gavel.protocol.log.History;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Reads a stretch of a running cluster's log. Every method blocks. */
record LogReader(AuditReader archive, Credential credential) {
    /** The state at a checkpoint, or the empty ledger at height 0, with no blocks yet. */
    History startAt(long height) {
        if (height == 0) {
            return new History(Optional.empty(), List.of(), List.of());
        }
        CertifiedCheckpoint base = archive.checkpoint(height, credential).join();
        return new History(Optional.of(base), pages(base.checkpoint()), List.of());
    }

    /** That start, with the blocks up to this height. */
    History extend(History start, long to, Progress progress) {
        long from = start.base().map(base -> base.checkpoint().height()).orElse(0L);
        progress.begin("log", to - from);
        List<Block> blocks = new ArrayList<>();
        for (long next = from + 1; next <= to; next = blocks.getLast().height() + 1) {
            List<Block> run = archive.blocks(next, to, credential).join();
            blocks.addAll(run);
            progress.step(run.size());
        }
        return new History(start.base(), start.pages(), blocks);
    }

    List<byte[]> pages(Checkpoint checkpoint) {
        return IntStream.range(0, checkpoint.pages().size())
                .mapToObj(page -> archive.page(checkpoint, page, credential).join())
                .toList();
    }

    /** Throws {@link Fault}. */
    static Snapshot snapshot(List<byte[]> pages) {
        return Fault.ifRefused(Finding.Kind.LOG, "the snapshot", () -> Snapshot.of(pages));
    }
}
