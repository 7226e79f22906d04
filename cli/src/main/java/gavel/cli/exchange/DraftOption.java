package gavel.cli.exchange;

import gavel.client.Client;
import gavel.protocol.file.FileFormat;
import gavel.protocol.file.Presence;
import gavel.protocol.ledger.Draft;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Option;

/** For a command whose order may need several keys. */
final class DraftOption {
    static final FileFormat<Draft> FORMAT =
            new FileFormat<>("order", 1, 2, draft -> draft.proof().isPresent() ? 2 : 1, Draft.class, false);

    @Option(
            names = "--draft",
            paramLabel = "FILE",
            description = "Only write the order to this new file, for several keys to sign.")
    private Optional<Path> file = Optional.empty();

    boolean isGiven() {
        return file.isPresent();
    }

    Giving giving(UrgentAction command, Client client) {
        return new Giving(command, client, file, Optional.empty());
    }

    static void write(Path to, Draft draft) {
        if (Presence.exists(to)) {
            throw new IllegalArgumentException(to + " exists, and may have signatures: give --draft a new file");
        }
        FORMAT.write(to, draft);
    }
}
