package gavel.cli.audit;

import gavel.cli.ClusterAction;
import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.client.Client;
import gavel.client.Credential;
import gavel.client.audit.Export;
import gavel.client.audit.Exporter;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.file.KeyFile;
import gavel.protocol.file.Presence;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "export",
        description = {
            "Copy a settled auction from the cluster into a folder, verifying each piece.",
            "The export holds every account's balance, so it needs one of the exchange's keys or a pass from one."
        },
        footer = "  gavel audit export monday --pass auditor.pass --out monday-export")
final class ExportCommand extends ClusterAction {
    @Parameters(paramLabel = "AUCTION", description = "Its name or id.")
    private String auction;

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "A new or empty folder.")
    private Path out;

    @ArgGroup(multiplicity = "1")
    private Permission permission;

    static final class Permission {
        @Option(
                names = "--key",
                paramLabel = "FILE",
                description = "A key of the exchange, such as one with the role read.")
        private @Nullable Path key;

        @Option(
                names = "--pass",
                paramLabel = "FILE",
                description = "What 'gavel audit pass' wrote, in the last 5 minutes.")
        private @Nullable Path pass;

        Credential credential() {
            return key != null
                    ? new Credential.Key(KeyFile.read(key))
                    : new Credential.Given(PassCommand.FORMAT.read(Objects.requireNonNull(pass)));
        }
    }

    @Override
    protected boolean followsHandovers() {
        return false;
    }

    @Override
    protected Exit run(Client client) throws IOException {
        requireEmpty(out);
        Credential credential = permission.credential();
        AuctionInfo info = client.reader().auction(auction).join();
        if (!info.hasEnded()) {
            throw new Failure(Exit.UNAVAILABLE, info.name() + " is not settled yet");
        }
        boolean ownsFolder = !Presence.exists(out);
        Export.Manifest manifest;
        try (Bars bars = new Bars(this::progress)) {
            manifest = Exporter.export(client, info.id(), credential, new Export(out), bars);
        } catch (RuntimeException e) {
            // Half an export would stop the same command from being given again.
            if (ownsFolder) {
                FileUtils.deleteQuietly(out.toFile());
            }
            throw e;
        }
        print(
                manifest,
                text -> text.printf(
                        "Exported %s to %s. Check it with: gavel audit %s --chain FILE%n", manifest.name(), out, out));
        return Exit.OK;
    }

    private static void requireEmpty(Path folder) throws IOException {
        if (Presence.exists(folder)) {
            try (Stream<Path> files = Presence.isFolder(folder) ? Files.list(folder) : Stream.of(folder)) {
                if (files.findAny().isPresent()) {
                    throw new Failure(Exit.BAD_INPUT, folder + " exists and is not an empty folder");
                }
            }
        }
    }
}
