import gavel.client.iec.ResultDocuments;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.market.Product;
import gavel.wire.Digest;

/**
 * Times the making of a total allocation result, in which each lot has 200 winners. A scale of 1 is 2,000 lots and 40,000 accounts.
 *
 * <pre>java -cp 'target/gavel/lib/*' benchmarks/ResultDocumentsSpeed.java SCALE</pre>
 */
void main(String[] args) {
    int scale = Integer.parseInt(args[0]);
    OffsetDateTime midnight = OffsetDateTime.parse("2027-03-01T23:00Z");
    List<Listing.Lot> lots = IntStream.range(0, 2_000 * scale)
            .mapToObj(lot -> Listing.Lot.named("lot-" + lot)
                    .with(new Product(
                            Optional.of(5_000),
                            15,
                            Optional.of(midnight.plusMinutes(lot % 100 * 15L).toString()),
                            Optional.of("10YNORTH-------T>10YAREA-%08d".formatted(lot / 100)),
                            Optional.empty())))
            .toList();
    List<String> accounts = IntStream.range(0, 40_000 * scale).mapToObj("trader-%d"::formatted).toList();
    Map<String, String> codes = accounts.stream().collect(Collectors.toMap(account -> account, _ -> "11XHYDRO-------N"));
    Random random = new Random();
    long startNs = System.nanoTime();
    // Squaring makes a few accounts far busier than the rest.
    Stream<ResultDocuments.Share> shares = lots.stream()
            .flatMap(lot -> random.doubles()
                    .mapToInt(it -> (int) (it * it * accounts.size()))
                    .distinct()
                    .limit(200)
                    .mapToObj(account -> new ResultDocuments.Share(accounts.get(account), lot.name(), 25, new Money(731))));
    long bytes = new ResultDocuments(Digest.ZERO, new Listing("day", 1, lots), "11XVELTGRID----B")
            .totalAllocation("11XVELTGRID----B", codes, shares)
            .mapToLong(part -> part.length)
            .sum();
    IO.println("%,d awards: %,d MB in %.1f s".formatted(lots.size() * 200, bytes >> 20, (System.nanoTime() - startNs) / 1e9));
}
