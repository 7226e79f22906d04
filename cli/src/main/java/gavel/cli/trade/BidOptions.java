package gavel.cli.trade;

import gavel.client.trader.Wish;
import gavel.protocol.Money;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a typed bid may have beside its lot and amount. */
final class BidOptions {
    @Option(
            names = "--quantity",
            paramLabel = "MW",
            converter = Megawatts.class,
            description = "Whole MW, on a lot that is sold by the megawatt. AMOUNT is then the price for each MWh.")
    private @Nullable Integer quantity;

    @Option(
            names = "--deposit",
            paramLabel = "AMOUNT",
            description = "Validators see it. Default: the lot's listed deposit, or else the account's flat one.")
    private @Nullable Money deposit;

    @Option(
            names = "--reference",
            paramLabel = "TEXT",
            description = "Your own name for it, which decides its line on a lot that is sold by the megawatt. "
                    + "Its text stays on this machine.")
    private String reference = "";

    @Option(
            names = "--line",
            paramLabel = "NUMBER",
            description =
                    "Your own number for it among your bids on the lot. Default: 1, unless its reference decides.")
    @Nullable
    String line;

    /** Whether it says nothing of the bid but its line. */
    boolean isEmpty() {
        return quantity == null && deposit == null && reference.isEmpty();
    }

    Wish wish(String lot, Money amount) {
        Wish wish = Wish.of(lot, amount, Optional.ofNullable(deposit), reference)
                .onLine(Objects.requireNonNullElse(line, ""));
        return quantity == null ? wish : wish.withQuantity(quantity);
    }
}
