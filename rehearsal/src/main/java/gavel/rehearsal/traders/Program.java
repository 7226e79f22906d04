package gavel.rehearsal.traders;

import gavel.client.Futures;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Award;
import gavel.client.trader.Bids;
import gavel.client.trader.Put;
import gavel.client.trader.Saved;
import gavel.client.trader.Trader;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.lane.Receipt;
import gavel.rehearsal.workload.TraderKind;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** A program that stays up and gives direct instructions, and perhaps a desk beside it, which has the same folder and connections of its own. */
final class Program implements Account {
    private record Ready(AuctionInfo auction, Bids bids) {}

    private final Floor floor;
    private final Trader trader;
    private final Optional<DeskPage> page;
    private final CompletableFuture<Ready> ready = new CompletableFuture<>();
    private final AtomicLong answered = new AtomicLong();

    /** Instructions that fall due before the program is ready keep their order. */
    private CompletableFuture<Ready> turn = ready;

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
        trader.warmUp();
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
        List<Put> rows = instructions.stream().map(Instruction::put).toList();
        CompletableFuture<Saved> saved = new CompletableFuture<>();
        turn = turn.thenApply(it -> {
            var _ = it.bids().put(rows, Instruction.CONSENT).whenComplete((answer, failure) -> {
                answered.incrementAndGet();
                var _ = failure == null ? saved.complete(answer) : saved.completeExceptionally(failure);
            });
            return it;
        });
        return IntStream.range(0, rows.size())
                .mapToObj(i -> saved.handle(
                        (it, failure) -> failure == null ? told(it.rows().get(i)) : Told.of(Futures.cause(failure))))
                .toList();
    }

    @Override
    public List<Award> awards() {
        return trader.awards(ready.join().auction());
    }

    static Told told(Saved.Row row) {
        return switch (row.verdict()) {
            case SAVED -> Told.saved(row.slot(), row.receipt().map(Receipt::rank));
            case UNCONFIRMED, WAITING -> Told.unconfirmed(row.slot());
            case REFUSED -> Told.refused(row.slot());
        };
    }
}
