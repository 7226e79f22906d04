package gavel.cli.exchange;

import gavel.protocol.file.FileFormat;
import gavel.protocol.file.Presence;
import gavel.protocol.ledger.Draft;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Option;

/** For a command whose order may need several keys. */
final class DraftOption {
    static final FileFormat<Draft> FORMAT = new FileFormat<>("order", 1, Draft.class, false);

    @Option(
            names = "--draft",
            paramLabel = "FILE",
            description = "Only write the order to this new file, for several keys to sign.")
    private Optional<Path> file = Optional.empty();

    boolean isGiven() {
        return file.isPresent();
    }

    Path write(Draft draft) {
        Path to = file.orElseThrow();
        if (Presence.exists(to)) {
            throw new IllegalArgumentException(to + " exists, and may have signatures: give --draft a new file");
        }
        FORMAT.write(to, draft);
        return to;
    }
}
