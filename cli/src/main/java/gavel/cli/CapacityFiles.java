package gavel.cli;

import gavel.client.exchange.Imports;
import gavel.client.iec.CapacityDocument;
import gavel.protocol.Listing;
import gavel.sheet.Texts;
import gavel.wire.Digest;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Reads documents of capacity for the exchange, whose machine remembers their revisions beside its key. */
public record CapacityFiles(Path key, Digest cluster, Consumer<String> tell) {
    /** A document, with its history unless the folder cannot be used. */
    public record Read(CapacityDocument document, Optional<CapacityDocument.History> history) {
        public List<Listing.Lot> lots() {
            return document.lots(List.of()).stream().map(Imports.Offered::lot).toList();
        }

        /** Whether these lots have the MW of one of its revisions, so that it takes their place as a whole. */
        public boolean follows(List<Listing.Lot> present) {
            return history.filter(it -> it.has(present)).isPresent();
        }

        /** Why it may be older than what these lots offer, if it would change that. */
        public Optional<String> doubt(List<Listing.Lot> present) {
            if (history.isEmpty() || follows(present)) {
                return Optional.empty();
            }
            Map<String, Integer> offered = present.stream()
                    .filter(Listing.Lot::isDivisible)
                    .collect(Collectors.toMap(Listing.Lot::name, Listing.Lot::offeredMw));
            return lots().stream()
                    .filter(lot -> offered.getOrDefault(lot.name(), lot.offeredMw()) != lot.offeredMw())
                    .findFirst()
                    .map(lot ->
                            ("nothing was changed: lot %s offers %d MW, and the document has %d. The present offer is from no revision"
                                            + " of it that this machine has been given, so it may be out of date. If it is newer, add --newer")
                                    .formatted(Texts.quote(lot.name()), offered.get(lot.name()), lot.offeredMw()));
        }
    }

    /** Throws if a later revision has been read. */
    public Read read(Path file, byte[] content, String auction) {
        Path revisions = key.resolveSibling("capacity-documents");
        try {
            var history = CapacityDocument.requireLatest(file.toString(), content, auction, cluster, revisions);
            Read read = new Read(CapacityDocument.read(file.toString(), content, auction), Optional.of(history));
            history.add(read.lots());
            return read;
        } catch (UncheckedIOException _) {
            // That must not keep a cut in capacity from the market.
            tell.accept(revisions + " cannot be used, so an older revision of this document would not be noticed.");
            return new Read(CapacityDocument.read(file.toString(), content, auction), Optional.empty());
        }
    }
}
