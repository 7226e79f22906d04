package gavel.cli.trade;

import gavel.cli.AuctionOption;
import gavel.cli.ClusterAction;
import gavel.cli.Errors;
import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.cli.TableOptions;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.former.AccountFolder;
import gavel.client.former.OwnBid;
import gavel.client.former.Trader;
import gavel.protocol.api.AuctionInfo;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that acts for one account. */
public abstract class TraderAction extends ClusterAction {
    private static final int MOST_SHOWN = 20;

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

    /** When the trader's instructions date from. */
    InstantSource given() {
        return InstantSource.system();
    }

    /** Finds the auction and gets ready to bid in it, while the caller reads its file. The result throws if that failed. */
    static Supplier<AuctionInfo> meanwhile(AuctionOption which, Client client, Trader trader) {
        CompletableFuture<AuctionInfo> found = CompletableFuture.supplyAsync(
                () -> {
                    AuctionInfo auction = which.meant(client, trader);
                    trader.bids(auction).getReady();
                    return auction;
                },
                Thread::startVirtualThread);
        return () -> Futures.join(found);
    }

    /** Prints what came of sending many entries. At a terminal, a long table shows only the bids that are not in order. */
    final void printSent(AuctionInfo auction, TableOptions table, Object value, List<OwnBid> bids, String summary) {
        List<BidRow> shown = bids.stream()
                .filter(bid -> !table.isText()
                        || bids.size() <= MOST_SHOWN
                        || bid.state() == OwnBid.State.UNCONFIRMED
                        || bid.rank().isEmpty()
                        || bid.changeRefusal().isPresent())
                .map(bid -> BidRow.of(bid, table))
                .toList();
        try {
            table.print(this, value, BidRow.report(table), shown, summary);
        } catch (UncheckedIOException e) {
            // Its own exit code would say that nothing was sent.
            note(summary);
            throw new Failure(
                    Exit.UNAVAILABLE,
                    "the bids were sent, but the table could not be written: %s. Repeat it with --auction %s"
                            .formatted(Errors.explain(e).getMessage(), auction.id()));
        }
    }

    @Override
    protected final Exit run(Client client) throws Exception {
        return run(client, new Trader(client, folder.open(), given()));
    }
}
