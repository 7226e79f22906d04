package gavel.rehearsal.traders;

import gavel.client.trader.AccountFolder;
import gavel.client.trader.Award;
import gavel.client.trader.Bids;
import gavel.client.trader.Trader;
import gavel.protocol.api.AuctionInfo;
import gavel.rehearsal.workload.BidRow;
import gavel.rehearsal.workload.TraderKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** A program that stays up, and perhaps a desk beside it, which has the same folder and connections of its own. */
final class Program implements Account {
    private record Ready(AuctionInfo auction, Bids bids) {}

    private final Floor floor;
    private final Trader trader;
    private final Optional<DeskPage> page;
    private final CompletableFuture<Ready> ready = new CompletableFuture<>();
    private final AtomicLong answered = new AtomicLong();
    private final Map<BidRow.LineId, CompletableFuture<?>> latest = new HashMap<>();

    Program(Floor floor, AccountFolder folder, Optional<DeskPage> page) {
        this.floor = floor;
        this.page = page;
        trader = new Trader(
                floor.seat(page.isPresent() ? TraderKind.DESK : TraderKind.PROGRAM, folder.name()).client, folder);
    }

    @Override
    public void getReady() {
        AuctionInfo auction = floor.find(trader);
        Bids bids = trader.bids(auction);
        var _ = bids.listing();
        bids.getReady();
        ready.complete(new Ready(auction, bids));
        page.ifPresent(desk -> {
            var _ = floor.threads.submit(() -> {
                Floor.Seat seat = floor.seat(TraderKind.DESK, trader.name());
                desk.keepOpen(seat.client, new Trader(seat.client, trader.folder()), auction, answered::get);
                return true;
            });
        });
    }

    @Override
    public List<CompletableFuture<Told>> give(List<Instruction> instructions) {
        return instructions.stream().map(this::give).toList();
    }

    @Override
    public List<Award> awards() {
        return trader.awards(ready.join().auction());
    }

    private CompletableFuture<Told> give(Instruction instruction) {
        CompletableFuture<Told> told = latest.getOrDefault(instruction.bid().lineId(), ready)
                .thenApplyAsync(_ -> Checked.give(ready.join()::bids, instruction), floor.threads);
        latest.put(instruction.bid().lineId(), told.thenRun(answered::incrementAndGet));
        return told;
    }
}
