package gavel.cli.trade;

import gavel.cli.AuctionOption;
import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.cli.TableOptions;
import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.former.BidName;
import gavel.client.former.Bids;
import gavel.client.former.Offline;
import gavel.client.former.OwnBid;
import gavel.client.former.Repricing;
import gavel.client.former.Trader;
import gavel.client.former.UnknownBid;
import gavel.client.sheet.Mistakes;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change one bid, or those in a file. */
abstract class Changing extends TraderAction {
    private static final String NOT_STORED =
            "nothing was stored or sent, so the bids are as they were, also after a postponement";

    /** A change whose words and file have been read. */
    interface Instruction extends BiFunction<AuctionInfo, Bids, Exit> {}

    @Parameters(index = "0", arity = "0..1", paramLabel = "BID", description = BidCommand.WHICH)
    @Nullable
    String named;

    @Option(
            names = "--file",
            paramLabel = "FILE",
            description = "In place of BID: a CSV or xlsx file that names each bid by lot, and by reference or slot "
                    + "where a lot has several. If any row has a mistake, none is sent.")
    @Nullable
    Path namesFile;

    @Mixin
    AuctionOption which;

    @Mixin
    TableOptions table;

    private final Instant typed = Instant.now();

    /** A command that is held up must not override one that was typed after it. */
    @Override
    final InstantSource given() {
        return InstantSource.fixed(typed);
    }

    abstract Instruction one(String bid);

    abstract Instruction many(Path file);

    /** Does what the folder alone can, and says what that was. */
    abstract String withoutCluster(Trader trader);

    /** The state that each bid must be in for the command to have succeeded. */
    abstract OwnBid.State goal();

    final Exit exit(Stream<OwnBid.State> states) {
        List<OwnBid.State> left = states.filter(state -> state != goal()).toList();
        if (left.contains(OwnBid.State.UNCONFIRMED)) {
            return Exit.UNAVAILABLE;
        }
        return left.isEmpty() ? Exit.OK : Exit.FAILED;
    }

    /** An unchanged amount is answered with its bid, which may stand though the instruction was refused. */
    static OwnBid.State outcome(OwnBid answer) {
        return answer.state() == OwnBid.State.ACKNOWLEDGED
                        && answer.changeRefusal().isPresent()
                ? OwnBid.State.REFUSED
                : answer.state();
    }

    @Override
    protected final Exit run(Client client, Trader trader) {
        // A change's revision goes by the validators' time, and it waits only briefly for that.
        var _ = client.clock().estimateNs();
        Supplier<AuctionInfo> meant = meanwhile(which, client, trader);
        Instruction instruction;
        if (named != null && namesFile == null) {
            instruction = one(named);
        } else if (named == null && namesFile != null) {
            trader.warmUp();
            instruction = many(namesFile);
        } else {
            throw new Failure(Exit.BAD_INPUT, "give either a BID or --file");
        }
        AuctionInfo auction;
        try {
            auction = meant.get();
        } catch (ClusterException e) {
            if (e.isRefusal()) {
                throw e;
            }
            throw new Failure(
                    Exit.UNAVAILABLE,
                    "%s. Give the command again: %s".formatted(withoutCluster(trader), e.getMessage()));
        }
        Bids bids = trader.bids(auction);
        Exit exit = instruction.apply(auction, bids);
        BidCommand.lacking(bids).ifPresent(this::note);
        if (exit == Exit.UNAVAILABLE) {
            note("A change that is unconfirmed may or may not count. Give the same command again.");
        }
        return exit;
    }

    final Exit report(AuctionInfo auction, OwnBid changed) {
        if (table.isText()) {
            print(changed, out -> out.println(BidCommand.line(changed)));
        } else {
            printSent(auction, table, changed, List.of(changed), "");
        }
        return exit(Stream.of(outcome(changed)));
    }

    @Command(
            name = "replace",
            description = "Change a bid, or every bid in a file, in one step each. "
                    + "The new one ranks as new, and if it is refused the old one stands.",
            footer = {
                "  gavel bid replace north-1 1300 --account hydro --auction 2027-03-01",
                "  gavel bid replace --file prices.xlsx --account hydro --auction 2027-03-01"
            })
    static final class Replace extends Changing {
        @Parameters(
                index = "1",
                arity = "0..1",
                paramLabel = "AMOUNT",
                description = "The new amount. A file has it in the column amount.")
        private @Nullable Money amount;

        @Option(names = "--deposit", paramLabel = "AMOUNT", description = "Default: the old bid's.")
        private @Nullable Money deposit;

        @Mixin
        private Force force;

        @Override
        OwnBid.State goal() {
            return OwnBid.State.ACKNOWLEDGED;
        }

        /** An amount cannot be checked for slips without the listing. */
        @Override
        String withoutCluster(Trader trader) {
            return NOT_STORED;
        }

        @Override
        Instruction one(String bid) {
            Money to = Optional.ofNullable(amount)
                    .orElseThrow(() -> new Failure(
                            Exit.BAD_INPUT, "give the new AMOUNT after the BID, or name a file with --file"));
            return (auction, bids) -> report(auction, bids.replace(bid, to, Optional.ofNullable(deposit), force.on));
        }

        @Override
        Instruction many(Path file) {
            if (deposit != null) {
                throw new Failure(Exit.BAD_INPUT, "with --file, give new deposits in its column deposit");
            }
            List<Repricing> repricings = rows(Repricing.FILE, file);
            return (auction, bids) -> {
                List<OwnBid> replaced;
                try (LazyBar bar = new LazyBar(total -> progress("Replacements", total))) {
                    replaced = bids.replace(repricings, force.on, bar);
                }
                String summary = "In " + auction.name() + ", at the new amounts, " + BidCommand.tally(replaced) + ".";
                printSent(auction, table, replaced, replaced, summary);
                return exit(replaced.stream().map(Changing::outcome));
            };
        }
    }

    @Command(
            name = "withdraw",
            description = "Withdraw a bid, or every bid in a file, and free its deposit. "
                    + "After the close it is still revealed, marked withdrawn.",
            footer = {
                "  gavel bid withdraw north-1 --account hydro --auction 2027-03-01",
                "  gavel bid withdraw --file lots.csv --account hydro --auction 2027-03-01"
            })
    static final class Withdraw extends Changing {
        @Override
        OwnBid.State goal() {
            return OwnBid.State.WITHDRAWN;
        }

        @Override
        String withoutCluster(Trader trader) {
            try {
                Offline auction = new Offline(trader, which.word());
                auction.withdraw(
                        namesFile != null
                                ? rows(BidName.FILE, namesFile)
                                : List.of(BidName.of(Objects.requireNonNull(named))));
                return "the withdrawal is stored in the folder and was not sent, so the bids may still win";
            } catch (IllegalArgumentException e) {
                return NOT_STORED + " ("
                        + (e instanceof Mistakes all ? all.all().getFirst() : e.getMessage()) + ")";
            }
        }

        @Override
        Instruction one(String bid) {
            return (auction, bids) -> {
                Bids.Withdrawn either = bids.withdraw(BidName.of(bid));
                if (either.unknown().isEmpty()) {
                    return report(auction, either.bids().getFirst());
                }
                UnknownBid withdrawn = either.unknown().getFirst();
                print(withdrawn, out -> out.println(BidCommand.line(withdrawn)));
                return Exit.OK;
            };
        }

        @Override
        Instruction many(Path file) {
            return (auction, bids) -> {
                List<BidName> names = rows(BidName.FILE, file);
                Bids.Withdrawn withdrawn;
                try (LazyBar bar = new LazyBar(total -> progress("Withdrawals", total))) {
                    withdrawn = bids.withdraw(names, bar);
                }
                List<OwnBid.State> states = Stream.concat(
                                withdrawn.bids().stream().map(OwnBid::state),
                                withdrawn.unknown().stream().map(UnknownBid::state))
                        .toList();
                String refusal = withdrawn.bids().stream()
                        .flatMap(bid -> bid.changeRefusal().stream())
                        .findFirst()
                        .map(reason -> " Refused: " + reason.explanation() + ".")
                        .orElse("");
                String summary = "In %s, %d of %s withdrawn.%s"
                        .formatted(
                                auction.name(),
                                Collections.frequency(states, goal()),
                                Words.count(names.size(), "bid"),
                                refusal);
                printSent(auction, table, withdrawn, withdrawn.bids(), summary);
                return exit(states.stream());
            };
        }
    }
}
