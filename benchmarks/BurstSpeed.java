import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.Successors;
import gavel.client.trader.*;
import gavel.protocol.Money;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.CompletableFuture;

/**
 * Gives the real day's bursts: 3,000 rows in one instant, of which a fifth change the row before and so begin a new put. Prints the ms
 * until each burst's last answer. Arguments: cluster file, account folder, an auction with lot-0 to lot-1999, and how many bursts.
 */
public class BurstSpeed {
    public static void main(String[] args) {
        try (Network network = new Successors(Path.of(args[0]), System.err::println).connect()) {
            Client client = network.client();
            Bids bids = new Trader(client, AccountFolder.open(Path.of(args[1]))).bids(Futures.await(client.reader().auction(args[2])));
            bids.getReady();
            Random random = new Random();
            for (int burst = 0, line = 0; burst < Integer.parseInt(args[3]); burst++) {
                List<CompletableFuture<Saved>> answers = new ArrayList<>();
                List<Put> rows = new ArrayList<>();
                String lot = "";
                long startNs = System.nanoTime();
                for (int i = 0; i < 3_000; i++) {
                    if (i > 0 && random.nextInt(5) == 0) {
                        answers.add(bids.put(rows, Consent.of(Slip.Kind.FURTHER, Slip.Kind.DEPOSIT)));
                        rows = new ArrayList<>();
                    } else {
                        lot = "lot-" + (int) (Math.pow(2001, random.nextDouble()) - 1);
                        line++;
                    }
                    rows.add(Put.bid(Wish.of(lot, new Money(1 + random.nextInt(1_000)), Optional.of(new Money(2_000)), "").onLine("" + line)));
                }
                answers.add(bids.put(rows, Consent.of(Slip.Kind.FURTHER, Slip.Kind.DEPOSIT)));
                if (!answers.stream().allMatch(it -> it.join().conclusion() == Outcome.Conclusion.CONFIRMED)) {
                    throw new IllegalStateException("a put was not confirmed");
                }
                System.out.println((System.nanoTime() - startNs) / 1_000_000);
            }
        }
    }
}
