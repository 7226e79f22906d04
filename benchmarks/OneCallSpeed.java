import gavel.client.trader.BidName;
import gavel.client.trader.Consent;
import gavel.client.trader.Progress;
import gavel.client.trader.Repricing;
import java.util.Optional;
import java.util.stream.IntStream;

/** {@link TraderSpeed} with each round in one call. */
public class OneCallSpeed {
    public static void main(String[] args) {
        int count = Integer.parseInt(args[3]);
        TraderSpeed.run(
                args,
                (bids, amount) -> bids.replace(
                        IntStream.range(0, count)
                                .mapToObj(i -> new Repricing(BidName.of("r" + i), amount, Optional.empty()))
                                .toList(),
                        Consent.NONE,
                        Progress.NONE).bids());
    }
}
