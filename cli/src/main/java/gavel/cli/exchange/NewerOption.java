package gavel.cli.exchange;

import gavel.cli.CapacityFiles;
import gavel.protocol.Listing;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The ledger does not know which revision an offer came from, so a machine that has not seen that one must be told. */
final class NewerOption {
    @Option(
            names = "--newer",
            description = "Take a document although this machine cannot tell that it is newer than the present offer.")
    private boolean isNewer;

    Optional<String> objection(CapacityFiles.Read document, List<Listing.Lot> present) {
        return document.doubt(present).filter(_ -> !isNewer);
    }

    void require(CapacityFiles.Read document, List<Listing.Lot> present) {
        objection(document, present).ifPresent(why -> {
            throw new IllegalArgumentException(why);
        });
    }
}
