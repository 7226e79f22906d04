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
public abstract class TraderAction extends ClusterAction {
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

    protected abstract Exit run(Client client, Trader trader) throws Exception;

    @Override
    protected final Exit run(Client client) throws Exception {
        return run(client, new Trader(client, folder.open()));
    }
}
