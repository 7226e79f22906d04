import gavel.client.former.BidName;
import gavel.client.trader.Progress;
import gavel.client.former.Repricing;
import java.util.Optional;
import java.util.stream.IntStream;

/** {@link TraderSpeed} with each round in one call. It is a file of its own so that the other runs on older releases. */
public class OneCallSpeed {
    public static void main(String[] args) {
        int count = Integer.parseInt(args[3]);
        TraderSpeed.run(
                args,
                (bids, amount) -> bids.replace(
                        IntStream.range(0, count)
                                .mapToObj(i -> new Repricing(BidName.of("r" + i), amount, Optional.empty()))
                                .toList(),
                        false,
                        Progress.NONE));
    }
}
