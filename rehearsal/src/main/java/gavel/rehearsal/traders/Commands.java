package gavel.rehearsal.traders;

import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Award;
import gavel.client.trader.Bids;
import gavel.client.trader.NotSent;
import gavel.client.trader.NothingSent;
import gavel.client.trader.Trader;
import gavel.rehearsal.workload.BidRow;
import gavel.rehearsal.workload.TraderKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** An account that runs a cold command for each instruction. Nothing but its folder lasts from one to the next. */
final class Commands implements Account {
    private static final CompletableFuture<Told> NO_COMMAND = CompletableFuture.completedFuture(Told.NOTHING);

    private final Floor floor;
    private final AccountFolder folder;
    private final Optional<Launcher> launcher;

    /** Nobody changes a bid while the command that gave it is still running. Commands for other bids do overlap. */
    private final Map<BidRow.LineId, CompletableFuture<Told>> latest = new HashMap<>();

    private final List<BidRow> given = new ArrayList<>();

    /** With a launcher, its bids start real processes. */
    Commands(Floor floor, AccountFolder folder, Optional<Launcher> launcher) {
        this.floor = floor;
        this.folder = folder;
        this.launcher = launcher;
    }

    @Override
    public void getReady() {}

    @Override
    public List<CompletableFuture<Told>> give(List<Instruction> instructions) {
        return instructions.stream()
                .map(instruction -> {
                    BidRow.LineId line = instruction.bid().lineId();
                    boolean isOld = goesBack(instruction.bid());
                    given.add(instruction.bid());
                    CompletableFuture<Told> told = latest.getOrDefault(line, NO_COMMAND)
                            .thenApplyAsync(_ -> isOld ? put(instruction) : run(instruction), floor.threads);
                    latest.put(line, told);
                    return told;
                })
                .toList();
    }

    @Override
    public List<Award> awards() {
        return cold(trader -> trader.awards(floor.find(trader)));
    }

    /** Whether it is a bid that its line had before the last. {@code bid place} takes that for a stale file, and stops. */
    private boolean goesBack(BidRow bid) {
        List<BidRow> earlier =
                given.stream().filter(it -> it.lineId().equals(bid.lineId())).toList();
        return !bid.withdraws()
                && earlier.stream().anyMatch(it -> it.amount() == bid.amount())
                && earlier.getLast().amount() != bid.amount();
    }

    private Told put(Instruction instruction) {
        return cold(trader -> {
            try {
                Bids bids = NotSent.retrying(Futures.PATIENCE, () -> find(trader));
                return Program.told(Futures.join(bids.put(List.of(instruction.put()), Instruction.CONSENT))
                        .rows()
                        .getFirst());
            } catch (NothingSent | ClusterException e) {
                return Told.of(e);
            }
        });
    }

    private Told run(Instruction instruction) {
        return launcher.filter(_ -> !instruction.bid().withdraws())
                .map(real -> real.place(folder, instruction))
                .orElseGet(() -> cold(trader -> Checked.give(trader.folder(), () -> find(trader), instruction)));
    }

    private Bids find(Trader trader) {
        try {
            Bids bids = trader.bids(floor.find(trader));
            bids.getReadyForOne();
            return bids;
        } catch (ClusterException e) {
            throw e.isRefusal() ? e : new NotSent(e);
        }
    }

    private <T> T cold(Function<Trader, T> command) {
        try (Floor.Seat seat = floor.seat(TraderKind.COMMAND, folder.name())) {
            return command.apply(new Trader(seat.client, AccountFolder.open(folder.path())));
        }
    }
}
