package gavel.cli.trade;

import gavel.cli.ClusterAction;
import gavel.cli.Exit;
import gavel.client.Client;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Arrival;
import gavel.client.trader.Caveats;
import gavel.client.trader.Outcome;
import gavel.client.trader.Trader;
import java.nio.file.Path;
import java.util.function.Supplier;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that acts for one account. */
public abstract class TraderAction extends ClusterAction {
    public static final class FolderOption {
        @Option(
                names = "--account",
                paramLabel = "FOLDER",
                required = true,
                defaultValue = "${env:GAVEL_ACCOUNT}",
                description = "The account's folder. GAVEL_ACCOUNT can name it instead.")
        private Path path;

        public AccountFolder open() {
            return AccountFolder.open(path);
        }
    }

    @Mixin
    private FolderOption folder;

    protected abstract Exit run(Client client, Trader trader) throws Exception;

    /** Gives the trader's instructions their places. */
    Supplier<Arrival> arrivals(AccountFolder opened) {
        return opened::arrive;
    }

    /** Passes on what the states of the bids do not say. */
    final void tell(Caveats caveats) {
        caveats.notes().forEach(this::remark);
        caveats.alerts().forEach(this::remark);
        caveats.doubt().ifPresent(why -> note("These states are as last stored, and may be out of date: " + why + "."));
    }

    /** One rule for every command that sends or lists bids. */
    static Exit exit(Outcome.Conclusion conclusion) {
        return switch (conclusion) {
            case CONFIRMED -> Exit.OK;
            case UNCONFIRMED -> Exit.UNAVAILABLE;
            case NEEDS_ATTENTION -> Exit.FAILED;
        };
    }

    /** Makes a sentence of what the library says. */
    final void remark(String words) {
        note(Character.toUpperCase(words.charAt(0)) + words.substring(1) + ".");
    }

    @Override
    protected final Exit run(Client client) throws Exception {
        AccountFolder opened = folder.open();
        return run(client, new Trader(client, opened, arrivals(opened)));
    }
}
