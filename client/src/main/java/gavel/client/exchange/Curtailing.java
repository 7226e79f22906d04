package gavel.client.exchange;

import gavel.client.Client;
import gavel.client.Credential;
import gavel.client.Futures;
import gavel.client.read.WholeDay;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.market.Capacity;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.RowsStored;
import gavel.sheet.Mistakes;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Works a curtailment's refunds out from a settled auction's verified rows. Every method blocks. */
public final class Curtailing {
    private final Client client;
    private final SigningKey key;
    private final Ended auction;
    private final WholeDay day;

    public Curtailing(Client client, SigningKey key, Digest settled) {
        this.client = client;
        this.key = key;
        this.auction = Futures.await(client.auditReader().ended(settled));
        this.day = new WholeDay(client, settled, () -> key);
    }

    /**
     * The order that cuts divisible lots to these MW, or none if no award is above them. It throws IllegalArgumentException for a
     * lot that would gain.
     */
    public Optional<Instruction.Curtail> to(Collection<Capacity.Level> levels) {
        List<Capacity.Level> cuts = cuts(Capacity.Level.merge(List.of(), levels));
        if (cuts.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(new Instruction.Curtail(
                auction.id(), auction.capacity().curtailedAt().size(), cuts, refunds(cuts), charged()));
    }

    private List<Capacity.Level> cuts(List<Capacity.Level> levels) {
        List<Listing.Lot> lots = day.listing().lots(auction.capacity());
        List<Capacity.Level> cuts = new ArrayList<>();
        List<String> mistakes = new ArrayList<>();
        for (Capacity.Level level : levels) {
            if (level.lot() >= lots.size()) {
                throw new IllegalArgumentException("nothing was curtailed: " + Refusal.UNKNOWN_LOT.explanation());
            }
            Listing.Lot lot = lots.get(level.lot());
            Optional<Integer> earlierMw = auction.capacity().curtailedMw(level.lot());
            int soldMw = day.result()
                    .lots()
                    .get(level.lot())
                    .cleared()
                    .map(LotResult.Cleared::soldMw)
                    .orElse(0);
            if (level.mw() > earlierMw.orElse(lot.offeredMw())) {
                mistakes.add("lot %s %s %d MW, and a curtailment cannot raise that to %d"
                        .formatted(
                                lot.name(),
                                earlierMw.isPresent() ? "has been cut to" : "offered",
                                earlierMw.orElse(lot.offeredMw()),
                                level.mw()));
            } else if (level.mw() < earlierMw.orElse(soldMw)) {
                cuts.add(level);
            }
        }
        Mistakes.throwIfAny("nothing was curtailed", mistakes);
        return cuts;
    }

    private List<Instruction.Transfer> refunds(List<Capacity.Level> cuts) {
        Set<Integer> lots = cuts.stream().map(Capacity.Level::lot).collect(Collectors.toSet());
        Capacity after = auction.capacity().curtail(cuts, 0);
        SortedMap<String, Money> all = new TreeMap<>();
        day.eachLot(lots::contains, lot -> {
                    Map<String, Money> added = new HashMap<>(lot.refundsByWinner(after));
                    lot.refundsByWinner(auction.capacity())
                            .forEach((account, paid) -> added.merge(account, paid, Money::minus));
                    return added;
                })
                .forEachOrdered(added -> added.forEach((account, refund) -> all.merge(account, refund, Money::plus)));
        all.values().removeIf(Money.ZERO::equals);
        if (all.size() > Instruction.MAX_ROWS) {
            throw new IllegalArgumentException(
                    "nothing was curtailed: these lots have %d accounts to refund, and one order takes %d. Give fewer lots at a time"
                            .formatted(all.size(), Instruction.MAX_ROWS));
        }
        return all.entrySet().stream()
                .map(refund -> new Instruction.Transfer(refund.getKey(), refund.getValue()))
                .toList();
    }

    private List<RowsStored> charged() {
        return Futures.await(client.auditReader().blocks(auction.endedAt(), auction.endedAt(), new Credential.Key(key)))
                .getFirst()
                .body()
                .commands()
                .stream()
                .flatMap(command -> command instanceof Command.Settle settle
                        ? settle.settlement().shards().stream()
                        : Stream.empty())
                .toList();
    }
}
