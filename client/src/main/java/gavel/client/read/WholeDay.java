package gavel.client.read;

import gavel.client.Client;
import gavel.client.Credential;
import gavel.client.Futures;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Listing;
import gavel.protocol.tally.Result;
import gavel.protocol.tally.RevealedRow;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An auction's verified result and rows. It holds only a few lots' rows at a time, so a day of any size fits. */
public final class WholeDay {
    private static final int ROWS_IN_RUN = 16_384;
    private static final int RUNS_AT_ONCE = 4;

    /** Neighbouring lots that are read together. */
    private record Run(int first, int last) {}

    private final Listing listing;
    private final Result result;
    private final Revealed revealed;

    /** Waits for the result. It takes the exchange's key only if the auction is confidential. Throws {@link gavel.client.ClusterException}. */
    public WholeDay(Client client, Digest auction, Supplier<SigningKey> exchange) {
        this.listing = Futures.await(client.reader().listing(auction));
        this.result = Futures.await(client.reader().result(auction)).result();
        this.revealed = new Revealed(
                client,
                result.summary(),
                listing.isConfidential() ? new Credential.Key(exchange.get()) : new Credential.None());
    }

    public Listing listing() {
        return listing;
    }

    public Result result() {
        return result;
    }

    /** What {@code work}, which runs on several threads, makes of each lot, in the listing's order. */
    public <T> Stream<T> eachLot(Function<LotRows, T> work) {
        return eachLot(_ -> true, work);
    }

    /** The same for just the lots at some positions. */
    public <T> Stream<T> eachLot(IntPredicate wanted, Function<LotRows, T> work) {
        return runs(wanted).stream()
                .gather(Gatherers.mapConcurrent(
                        RUNS_AT_ONCE, run -> read(run).map(work).toList()))
                .flatMap(List::stream);
    }

    private List<Run> runs(IntPredicate wanted) {
        List<Run> runs = new ArrayList<>();
        long rows = 0;
        for (int first = 0, lot = 0; lot < result.lots().size(); lot++) {
            rows += result.lots().get(lot).rows() + 1;
            if (!wanted.test(lot)) {
                first = lot + 1;
                rows = 0;
            } else if (rows >= ROWS_IN_RUN || lot == result.lots().size() - 1 || !wanted.test(lot + 1)) {
                runs.add(new Run(first, lot));
                first = lot + 1;
                rows = 0;
            }
        }
        return runs;
    }

    private Stream<LotRows> read(Run run) {
        List<RevealedRow> rows = Collections.synchronizedList(new ArrayList<>());
        var _ = Futures.await(Futures.all(IntStream.range(0, result.revealed().size())
                .mapToObj(shard -> revealed.rows(shard, run.first(), run.last(), result.lots()::get, rows::addAll))
                .toList()));
        Map<String, List<RevealedRow>> byLot = rows.stream()
                .sorted(Comparator.comparing(RevealedRow::rank))
                .collect(Collectors.groupingBy(RevealedRow::lot));
        return IntStream.rangeClosed(run.first(), run.last()).mapToObj(position -> {
            Listing.Lot lot = listing.lots().get(position);
            return new LotRows(position, lot, result.lots().get(position), byLot.getOrDefault(lot.name(), List.of()));
        });
    }
}
