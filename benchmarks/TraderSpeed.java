import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Bids;
import gavel.client.trader.Consent;
import gavel.client.trader.OwnBid;
import gavel.client.trader.Progress;
import gavel.client.trader.Slip;
import gavel.client.trader.Trader;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.file.ClusterFile;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Times a program's calls to Trader, for web/scripts/measure-traders.ts, which checks the result. It prints the
 * milliseconds of each round. Arguments: cluster file, account folder, auction, bids, and "place", "send" or "reprice".
 */
public class TraderSpeed {
    static final int LOTS = 2_000;
    static final int ROUNDS = Integer.getInteger("rounds", 3);

    /** A release that takes this long for a round gets no further ones. */
    static final long SLOW_MS = 5_000;

    public static void main(String[] args) {
        int count = Integer.parseInt(args[3]);
        run(args, (bids, amount) -> IntStream.range(0, count)
                .mapToObj(i -> CompletableFuture.supplyAsync(
                        () -> bids.replace("r" + i, amount, Optional.empty(), false), Thread::startVirtualThread))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList());
    }

    static void run(String[] args, BiFunction<Bids, Money, List<OwnBid>> reprice) {
        int count = Integer.parseInt(args[3]);
        try (Network network = new Network(ClusterFile.read(Path.of(args[0])))) {
            Client client = network.client();
            Bids bids = new Trader(client, AccountFolder.open(Path.of(args[1])))
                    .bids(Futures.await(client.reader().auction(args[2])));
            if (args[4].equals("send")) {
                sendSealed(client, AccountFolder.open(Path.of(args[1])), args[2], count);
                return;
            }
            if (args[4].equals("place")) {
                for (int round = 0; round < ROUNDS; round++) {
                    int from = round * count;
                    System.out.println(timeMs(count, () -> place(bids, from, count)));
                }
                return;
            }
            timeMs(count, () -> place(bids, 0, count));
            long tookMs = 0;
            for (int round = 1; round <= ROUNDS && tookMs < SLOW_MS; round++) {
                Money amount = new Money(10_000 - 100 * round);
                tookMs = timeMs(count, () -> reprice.apply(bids, amount));
                System.out.println(tookMs);
            }
        }
    }

    /** The least that any interface could take: entries that are sealed already, with no check and no disk. */
    private static void sendSealed(Client client, AccountFolder folder, String name, int count) {
        var auction = Futures.await(client.reader().auction(name));
        var bidding = client.bidding(auction.id(), auction.closeNs(), 0);
        var bidder = new Sealer.Bidder(folder.keys().getFirst(), 0);
        var random = new SecureRandom();
        for (int round = 0; round < ROUNDS; round++) {
            Revision now = Futures.await(bidding.revision());
            List<Sealer.Value> values = IntStream.range(0, count)
                    .mapToObj(i -> Sealer.Value.onNewLine(bidder, i % LOTS, now, new Money(10_000), new Money(20_000), random))
                    .toList();
            var entries = bidding.sealer().seal(values, random);
            long startNs = System.nanoTime();
            Futures.await(Futures.all(bidding.send(entries))).forEach(fate -> fate.rank().orElseThrow());
            System.out.println((System.nanoTime() - startNs) / 1_000_000);
        }
    }

    private static List<OwnBid> place(Bids bids, int from, int count) {
        List<Wish> wishes = IntStream.range(from, from + count)
                .mapToObj(i -> Wish.of("lot-" + i % LOTS, new Money(10_000), Optional.empty(), "r" + i))
                .toList();
        return bids.place(wishes, Consent.of(Slip.Kind.FURTHER), Progress.NONE).bids();
    }

    private static long timeMs(int count, Supplier<List<OwnBid>> work) {
        long startNs = System.nanoTime();
        List<OwnBid> bids = work.get();
        long tookMs = (System.nanoTime() - startNs) / 1_000_000;
        long saved = bids.stream()
                .filter(bid -> bid.state() == OwnBid.State.ACKNOWLEDGED)
                .count();
        if (saved != count) {
            throw new IllegalStateException(saved + " of " + count + " have a receipt");
        }
        return tookMs;
    }
}
