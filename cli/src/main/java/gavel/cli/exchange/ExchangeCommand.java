package gavel.cli.exchange;

import gavel.cli.Action;
import gavel.cli.Exit;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.file.KeyFile;
import java.nio.file.Path;
import java.security.SecureRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "exchange",
        description = "Run the market: accounts, money, auctions and settlement. Every order is safe to give twice.",
        footerHeading = "%nExample:%n",
        footer = "  gavel exchange list lots.xlsx --name 2027-03-01 --close '2027-03-01 11:00 Europe/Berlin'",
        subcommands = {
            AccountOrders.Enrol.class,
            AllowCommand.class,
            AccountOrders.Credit.class,
            AccountOrders.PayOut.class,
            BarOrders.Suspend.class,
            BarOrders.Readmit.class,
            BarOrders.ChangeKey.class,
            Books.Accounts.class,
            Books.Payouts.class,
            AuctionOrders.ListLots.class,
            AuctionOrders.Cancel.class,
            AuctionOrders.Postpone.class,
            WithdrawLotsCommand.class,
            CapacityOrders.Amend.class,
            CapacityOrders.Curtail.class,
            Ready.class,
            Books.Settlement.class,
            RowsCommand.class,
            DocumentsCommand.class,
            RunCommand.class,
            ExchangeCommand.CreateKey.class,
            KeyOrders.Keys.class,
            KeyOrders.Grant.class,
            KeyOrders.Revoke.class,
            KeyOrders.SetRoot.class,
            KeyOrders.TwoSignatures.class,
            DraftCommands.Show.class,
            DraftCommands.Sign.class,
            DraftCommands.Send.class,
            PlacementOrders.DrawUp.class,
            PlacementOrders.Place.class,
            HandOverCommand.class,
            RecallCommand.class,
        })
public final class ExchangeCommand {
    @Command(
            name = "create-key",
            description =
                    "Make a key on this machine, and print its public key for the roster, 'grant-key' or 'set-root'.",
            footer = "  gavel exchange create-key exchange.key")
    static final class CreateKey extends Action {
        record Made(VerifyingKey key, Path file) {}

        @Parameters(paramLabel = "FILE", description = "The secret file to make. It must not exist.")
        private Path file;

        @Override
        protected Exit run() {
            SigningKey key = SigningKey.generate(new SecureRandom());
            KeyFile.write(file, key);
            print(new Made(key.verifyingKey(), file), out -> out.println(key.verifyingKey()));
            return Exit.OK;
        }
    }
}
