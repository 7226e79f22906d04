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
 * until each burst's last answer. 8,000 single puts come first, as on a load host.
 * Arguments: cluster file, account folder, an auction with lot-0 to lot-1999, and how many bursts.
 */
public class BurstSpeed {
    private static final Consent CONSENT = Consent.of(Slip.Kind.FURTHER, Slip.Kind.DEPOSIT);

    private static Put bid(String lot, int line, int cents) {
        return Put.bid(Wish.of(lot, new Money(cents), Optional.of(new Money(2_000)), "").onLine("" + line));
    }

    public static void main(String[] args) throws InterruptedException {
        try (Network network = new Successors(Path.of(args[0]), System.err::println).connect()) {
            Client client = network.client();
            Trader trader = new Trader(client, AccountFolder.open(Path.of(args[1])));
            Bids bids = trader.bids(Futures.await(client.reader().auction(args[2])));
            bids.getReady();
            trader.warmUp();
            for (int line = 1; line <= 8_000; line++) {
                bids.put(List.of(bid("lot-" + line % 2_000, 1_000_000 + line, 1)), CONSENT);
                Thread.sleep(2);
            }
            Random random = new Random();
            for (int burst = 0, line = 0; burst < Integer.parseInt(args[3]); burst++) {
                List<CompletableFuture<Saved>> answers = new ArrayList<>();
                List<Put> rows = new ArrayList<>();
                String lot = "";
                Thread.sleep(1_000);
                long startNs = System.nanoTime();
                for (int i = 0; i < 3_000; i++) {
                    if (i > 0 && random.nextInt(5) == 0) {
                        answers.add(bids.put(rows, CONSENT));
                        rows = new ArrayList<>();
                    } else {
                        lot = "lot-" + (int) (Math.pow(2001, random.nextDouble()) - 1);
                        line++;
                    }
                    rows.add(bid(lot, line, 1 + random.nextInt(1_000)));
                }
                answers.add(bids.put(rows, CONSENT));
                if (!answers.stream().allMatch(it -> it.join().conclusion() == Outcome.Conclusion.CONFIRMED)) {
                    throw new IllegalStateException("a put was not confirmed");
                }
                System.out.println((System.nanoTime() - startNs) / 1_000_000);
            }
        }
    }
}
