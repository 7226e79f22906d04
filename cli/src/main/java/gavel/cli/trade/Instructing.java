package gavel.cli.trade;

import gavel.cli.AuctionOption;
import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.clock.Moment;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Arrival;
import gavel.client.trader.Bids;
import gavel.client.trader.NotSent;
import gavel.client.trader.NothingSent;
import gavel.client.trader.Request;
import gavel.client.trader.Trader;
import gavel.sheet.Mistakes;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;

/** A command that gives one request to the auction that it names. */
abstract class Instructing extends TraderAction {
    static final int MOST_SHOWN = 20;

    @Mixin
    private AuctionOption which;

    private final Moment typed = Launch.moment(System.getProperty("gavel.launched", ""));

    /** The command runs again after a handover, and a pipe can be read only once. */
    private volatile @Nullable Request read;

    private @Nullable Arrival arrival;

    /** Reads the command's words, and its file if it has one. */
    abstract Request request(Trader trader);

    /** Starts what the request will wait for, while its file is still being read. */
    abstract void getReady(Bids bids);

    abstract Exit give(Client client, Trader trader, Bids bids, Request request);

    /** It has just heard from its validator when it sends, so a second connection would seldom be worth its handshake. */
    @Override
    protected final Client client(Network network) {
        return network.client(1);
    }

    /** A command that is held up must not override one that was typed after it. */
    @Override
    final Supplier<Arrival> arrivals(AccountFolder opened) {
        Arrival only = arrival == null ? untilTheEnd(opened.arrive(typed, Duration.ZERO)) : arrival;
        arrival = only;
        return () -> only;
    }

    @Override
    protected final Exit run(Client client, Trader trader) {
        // A large file takes about as long to read as the cluster does.
        CompletableFuture<Bids> found =
                CompletableFuture.supplyAsync(() -> find(client, trader), Thread::startVirtualThread);
        trader.preload();
        Request request = read == null ? request(trader) : read;
        read = request;
        Iterator<CompletableFuture<Bids>> first = List.of(found).iterator();
        Bids bids = NotSent.retrying(
                Futures.PATIENCE, () -> first.hasNext() ? Futures.join(first.next()) : find(client, trader));
        try {
            Exit exit = give(client, trader, bids, request);
            bids.tidy();
            return exit;
        } catch (NothingSent e) {
            throw explained(e);
        }
    }

    private Bids find(Client client, Trader trader) {
        try {
            Bids meant = trader.bids(which.meant(client, trader));
            if (read == null) {
                getReady(meant);
            }
            return meant;
        } catch (ClusterException e) {
            throw e.isRefusal() ? e : new NotSent(e);
        }
    }

    private static Failure explained(NothingSent refusal) {
        List<String> faults = Stream.concat(
                        refusal.mistakes().stream(),
                        refusal.slips().stream().map(slip -> slip.message() + ". " + Allowances.remedy(slip)))
                .toList();
        return new Failure(Exit.BAD_INPUT, Mistakes.describe("nothing was sent", faults));
    }
}
