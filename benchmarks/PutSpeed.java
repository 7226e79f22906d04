import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.Successors;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Bids;
import gavel.client.trader.Consent;
import gavel.client.trader.Outcome;
import gavel.client.trader.Put;
import gavel.client.trader.Trader;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Gives direct instructions of one row each at a steady rate, on the lots of book-speed.sh, of which a few get most. A fifth change an
 * earlier bid. Arguments: cluster file, account folder, auction, and for each round instructions a second and seconds, as in 2600x5.
 */
public class PutSpeed {
    public static void main(String[] args) {
        try (Network network = new Successors(Path.of(args[0]), System.err::println).connect()) {
            Client client = network.client();
            Trader trader = new Trader(client, AccountFolder.open(Path.of(args[1])));
            Bids bids = trader.bids(Futures.await(client.reader().auction(args[2])));
            bids.getReady();
            Random random = new Random();
            List<Wish> given = new ArrayList<>();
            for (String round : List.of(args).subList(3, args.length)) {
                int rate = Integer.parseInt(round.split("x")[0]);
                int count = rate * Integer.parseInt(round.split("x")[1]);
                List<CompletableFuture<Long>> waits = new ArrayList<>();
                Duration before = cpu();
                long startNs = System.nanoTime();
                for (int i = 0; i < count; i++) {
                    long dueNs = startNs + i * 1_000_000_000L / rate;
                    LockSupport.parkNanos(dueNs - System.nanoTime());
                    Wish old = given.isEmpty() || random.nextInt(5) > 0 ? null : given.get(random.nextInt(given.size()));
                    String lot = old != null ? old.lot() : "lot-" + (int) (Math.pow(2001, random.nextDouble()) - 1);
                    given.add(Wish.of(lot, new Money(1 + random.nextInt(10_000)), Optional.empty(), "")
                            .withQuantity(1)
                            .onLine(old != null ? old.line() : String.valueOf(given.size() + 1)));
                    waits.add(bids.put(List.of(Put.bid(given.getLast())), Consent.NONE).thenApply(saved -> {
                        if (saved.conclusion() != Outcome.Conclusion.CONFIRMED) {
                            throw new IllegalStateException(saved.toString());
                        }
                        return (System.nanoTime() - dueNs) / 1_000_000;
                    }));
                }
                List<Long> ms = waits.stream().map(CompletableFuture::join).sorted().toList();
                System.out.printf(
                        "%s: median %d ms, 99%% %d ms, %d us of CPU each%n",
                        round, ms.get(count / 2), ms.get(count * 99 / 100), cpu().minus(before).toNanos() / 1000 / count);
            }
        }
    }

    private static Duration cpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
