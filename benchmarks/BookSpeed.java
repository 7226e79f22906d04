import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Bids;
import gavel.client.trader.Consent;
import gavel.client.trader.Outcome;
import gavel.client.trader.Progress;
import gavel.client.trader.Trader;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.protocol.file.ClusterFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Sets one book after another from a running program, each with new prices in every row, and prints the milliseconds of each.
 * Arguments: cluster file, account folder, an auction of divisible lots, rows, and books.
 */
public class BookSpeed {
    public static void main(String[] args) {
        try (Network network = new Network(ClusterFile.read(Path.of(args[0])))) {
            Client client = network.client();
            Bids bids = new Trader(client, AccountFolder.open(Path.of(args[1])))
                    .bids(Futures.await(client.reader().auction(args[2])));
            List<String> lots = bids.lots();
            Random random = new Random();
            for (int round = 0; round < Integer.parseInt(args[4]); round++) {
                List<Wish> book = IntStream.range(0, Integer.parseInt(args[3]))
                        .mapToObj(row -> Wish.of(
                                        lots.get(row % lots.size()),
                                        new Money(random.nextInt(10_000)),
                                        Optional.empty(),
                                        "r" + row)
                                .withQuantity(1 + random.nextInt(50)))
                        .toList();
                long startNs = System.nanoTime();
                Outcome outcome = bids.set(book, Consent.NONE, Progress.NONE);
                System.out.println((System.nanoTime() - startNs) / 1_000_000);
                if (!outcome.rows().stream().allMatch(row -> row.verdict() == Outcome.Verdict.DONE)) {
                    throw new IllegalStateException("the book is not confirmed: " + outcome.caveats());
                }
            }
        }
    }
}
