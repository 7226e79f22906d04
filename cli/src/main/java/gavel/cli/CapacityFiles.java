package gavel.cli;

import gavel.client.iec.CapacityDocument;
import gavel.wire.Digest;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Reads documents of capacity for the exchange, whose machine remembers their revisions beside its key. */
public record CapacityFiles(Path key, Digest cluster, Consumer<String> tell) {
    /** Throws if a later revision has been read. */
    public CapacityDocument read(Path file, byte[] content, String auction) {
        Path revisions = key.resolveSibling("capacity-documents");
        try {
            CapacityDocument.requireLatest(file.toString(), content, auction, cluster, revisions);
        } catch (UncheckedIOException _) {
            // That must not keep a cut in capacity from the market.
            tell.accept(revisions + " cannot be used, so an older revision of this document would not be noticed.");
        }
        return CapacityDocument.read(file.toString(), content, auction);
    }
}
