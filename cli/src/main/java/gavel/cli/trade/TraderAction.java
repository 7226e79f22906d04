package gavel.cli.trade;

import gavel.cli.ClusterAction;
import gavel.cli.Exit;
import gavel.client.Client;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Trader;
import java.nio.file.Path;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that acts for one account. */
abstract class TraderAction extends ClusterAction {
    static final class FolderOption {
        @Option(
                names = "--account",
                paramLabel = "FOLDER",
                required = true,
                defaultValue = "${env:GAVEL_ACCOUNT}",
                description = "The account's folder. GAVEL_ACCOUNT can name it instead.")
        private Path path;

        AccountFolder open() {
            return AccountFolder.open(path);
        }
    }

    @Mixin
    private FolderOption folder;

    abstract Exit run(Client client, Trader trader);

    @Override
    protected final Exit run(Client client) {
        return run(client, new Trader(client, folder.open()));
    }
}
