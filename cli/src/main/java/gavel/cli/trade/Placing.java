package gavel.cli.trade;

import gavel.cli.AuctionOption;
import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.cli.TableOptions;
import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.former.Bids;
import gavel.client.former.CarryOver;
import gavel.client.former.Consent;
import gavel.client.former.OwnBid;
import gavel.client.former.Trader;
import gavel.client.trader.Progress;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that place new bids. */
abstract class Placing extends TraderAction {
    @Mixin
    AuctionOption which;

    @Mixin
    Force force;

    @Option(names = "--further", description = "Allow a new bid on a lot where you already have one. Both will stand.")
    private boolean further;

    final Consent consent() {
        return new Consent(force.on, further);
    }

    /** Places many bids. */
    final Exit placeAll(Trader trader, AuctionInfo auction, List<Wish> wishes, TableOptions table) {
        Bids.Placed placed;
        try (ProgressBar bar = progress("Bids", wishes.size())) {
            placed = trader.bids(auction)
                    .place(
                            wishes,
                            consent(),
                            (done, total) -> bar.maxHint(total).stepTo(done));
        }
        String repeats = placed.repeats() == 0
                ? ""
                : " " + placed.repeats() + " had been given before, and none was placed twice.";
        String summary = "In " + auction.name() + ", " + BidCommand.tally(placed.bids()) + "." + repeats;
        printSent(auction, table, placed, placed.bids(), summary);
        return finish(trader.bids(auction), placed);
    }

    final Exit finish(Bids bids, Bids.Placed placed) {
        BidCommand.lacking(bids).ifPresent(this::note);
        Exit exit = BidCommand.exit(placed.bids());
        if (placed.repeats() > 0 && placed.doubt().isPresent()) {
            note("These states may be out of date: " + placed.doubt().get() + ".");
            exit = Exit.UNAVAILABLE;
        }
        if (exit == Exit.UNAVAILABLE) {
            note("An unconfirmed bid may or may not count. Give the same command again: it cannot place a bid twice.");
        }
        return exit;
    }

    @Command(
            name = "place",
            description = "Seal one bid on this machine, send it, and verify its receipt.",
            footer = "  gavel bid place north-1 1234.50 --deposit 5000 --account hydro --auction 2027-03-01")
    static final class One extends Placing {
        @Parameters(index = "0", paramLabel = "LOT", description = "As 'gavel auction lots' names it.")
        private String lot;

        @Parameters(index = "1", paramLabel = "AMOUNT", description = "Such as 1234.50 or 1234,50.")
        private Money amount;

        @Option(
                names = "--deposit",
                paramLabel = "AMOUNT",
                description = "Validators see it. Default: the lot's listed deposit, or else the account's flat one.")
        private @Nullable Money deposit;

        @Option(names = "--reference", paramLabel = "TEXT", description = "Your own note. It stays on this machine.")
        private String reference = "";

        @Override
        protected Exit run(Client client, Trader trader) {
            Wish wish = Wish.of(lot, amount, Optional.ofNullable(deposit), reference);
            AuctionInfo auction = which.meant(client, trader);
            Bids.Placed placed = trader.bids(auction).place(List.of(wish), consent(), Progress.NONE);
            OwnBid bid = placed.bids().getFirst();
            if (bid.state() == OwnBid.State.WITHDRAWN || bid.state() == OwnBid.State.REPLACED) {
                BidCommand.lacking(trader.bids(auction)).ifPresent(this::note);
                // Whoever places one bid wants it to stand, and would take exit code 0 to mean that it does.
                throw new Failure(
                        Exit.BAD_INPUT,
                        "nothing was placed: this bid was given before and then " + bid.describe()
                                + ". To place it afresh, give a new --reference");
            }
            print(bid, out -> out.println(BidCommand.line(bid)));
            if (placed.repeats() > 0) {
                note(
                        "This bid had been given before, and was not placed twice. For a second one, give --further and a new --reference.");
            }
            return finish(trader.bids(auction), placed);
        }
    }

    @Command(
            name = "send",
            description = "Place every bid in a CSV or xlsx file. If any row has a mistake, none is sent.",
            footer = "  gavel bid send bids.xlsx --account hydro --auction 2027-03-01")
    static final class File extends Placing {
        @Parameters(paramLabel = "FILE", description = "Columns lot and amount, and optionally deposit and reference.")
        private Path file;

        @Mixin
        private TableOptions table;

        @Override
        protected Exit run(Client client, Trader trader) {
            trader.warmUp();
            Supplier<AuctionInfo> meant = meanwhile(which, client, trader);
            List<Wish> wishes = rows(Wish.FILE, file);
            return placeAll(trader, meant.get(), wishes, table);
        }
    }

    @Command(
            name = "again",
            description = "After a postponement, place the bids that stood in the cancelled auction in the new one.",
            footer = "  gavel bid again --account hydro --auction 2027-03-01")
    static final class Again extends Placing {
        @Option(
                names = "--from",
                paramLabel = "NAME",
                description =
                        "The cancelled auction's name or id. Default: the latest with the new one's name and bids of yours.")
        private @Nullable String from;

        @Mixin
        private TableOptions table;

        @Override
        protected Exit run(Client client, Trader trader) {
            AuctionInfo auction = which.meant(client, trader);
            CarryOver carried = trader.bids(auction)
                    .carryOver(Optional.ofNullable(from), consent())
                    .orElseThrow(() -> new Failure(
                            Exit.FAILED,
                            (client.cluster().roster().epoch() > 1
                                            ? "this cluster has no cancelled auction %s with bids of the account, and those from before the handover must be sent anew. "
                                                    + "'gavel bid list' with the old cluster file shows what stood"
                                            : "the account has no bids in a cancelled auction %s: name one with --from")
                                    .formatted(from == null ? auction.name() : from)));
            carried.leftOut().forEach(bid -> note(line(bid)));
            boolean missed = carried.leftOut().stream().anyMatch(CarryOver.LeftOut::missed);
            if (carried.wishes().isEmpty() && missed) {
                throw new Failure(Exit.FAILED, "none of the bids that stood can be placed again");
            }
            note(("The old copies are never opened, but after their listed close they are safe from only %s "
                            + "acting together, not %d. To change an amount, use 'gavel bid replace'.")
                    .formatted(
                            Words.count(client.cluster().overlap() - 1, "validator"),
                            client.cluster().quorum() - 1));
            Exit exit = placeAll(trader, auction, carried.wishes(), table);
            return exit == Exit.OK && missed ? Exit.FAILED : exit;
        }

        private static String line(CarryOver.LeftOut bid) {
            return "Not placed again: %s on %s%s: %s."
                    .formatted(
                            bid.amount().map(Money::toString).orElse("a bid"),
                            bid.lot(),
                            bid.reference().isEmpty() ? "" : " (" + bid.reference() + ")",
                            bid.why()
                                    + bid.remedy().map(remedy -> ". " + remedy).orElse(""));
        }
    }
}
