package gavel.core.log;

import gavel.core.host.Self;
import gavel.core.lane.ShardLimits;
import gavel.protocol.Listing;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.log.Commit;
import gavel.protocol.log.OrderReply;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Takes the exchange's orders from the API, and answers each once the log has decided it. */
final class OrderDesk {
    /** For each order in the pool. The first has most likely given up. */
    private static final int MAX_CALLERS = 8;

    /** Two may have given one draft with other signatures, so each is answered for its own. */
    private record Caller(Order order, Consumer<OrderReply> reply) {}

    private final Self self;
    private final Ledger ledger;
    private final LogArchive archive;
    private final Pool pool;
    private final Adoption adoption;
    private final Postponements postponements;
    private final IntSupplier entriesTaken;
    private final Map<Digest, List<Caller>> waiting = new LinkedHashMap<>();

    OrderDesk(
            Self self,
            Ledger ledger,
            LogArchive archive,
            Pool pool,
            Adoption adoption,
            Postponements postponements,
            IntSupplier entriesTaken) {
        this.self = self;
        this.ledger = ledger;
        this.archive = archive;
        this.pool = pool;
        this.adoption = adoption;
        this.postponements = postponements;
        this.entriesTaken = entriesTaken;
    }

    void order(Verified<Order> verified, Consumer<OrderReply> reply) {
        Order order = verified.command();
        if (order.isRetired()) {
            reply.accept(refusal(Refusal.RETIRED));
        } else if (!ledger.wants(order)) {
            answer(order, reply);
        } else if (order.instruction() instanceof Instruction.ListAuction && adoption.isDue()) {
            // An auction keeps the rules of its listing for good, and the new ones are moments away.
            reply.accept(refusal(Refusal.BUSY));
        } else {
            lackOfRoom(order)
                    .or(() -> pool.add(verified, true) ? Optional.empty() : Optional.of(Refusal.BUSY))
                    .ifPresentOrElse(why -> reply.accept(refusal(why)), () -> await(order, reply));
        }
    }

    /** Answers from the block itself, since the ledger forgets an order at once if it has the earliest date. */
    void onApplied(Commit commit) {
        commit.header().decision().ifPresent(decision -> {
            List<Caller> callers = waiting.remove(decision.order());
            if (callers != null) {
                OrderReply decided = new OrderReply(decision.outcome(), Optional.of(commit));
                self.store()
                        .afterSync(
                                () -> callers.forEach(caller -> caller.reply().accept(decided)));
            }
        });
    }

    void onBlock() {
        List<Caller> decided = waiting.values().stream()
                .filter(callers -> callers.stream().anyMatch(caller -> !ledger.wants(caller.order())))
                .flatMap(List::stream)
                .toList();
        decided.forEach(caller -> waiting.remove(caller.order().subject()));
        decided.forEach(caller -> answer(caller.order(), caller.reply()));
    }

    /** Callers with the same order share one copy, since it can take tens of megabytes. */
    private void await(Order order, Consumer<OrderReply> reply) {
        List<Caller> callers = waiting.computeIfAbsent(order.subject(), _ -> new ArrayList<>());
        Optional<Order> kept =
                callers.stream().map(Caller::order).filter(order::equals).findFirst();
        callers.add(new Caller(kept.orElse(order), reply));
        if (callers.size() > MAX_CALLERS) {
            callers.removeFirst().reply().accept(refusal(Refusal.BUSY));
        }
    }

    /**
     * Keeps a listing out of the log if it would take a postponement's place, or those with room for its lots are no quorum. The
     * ledger cannot, since it knows neither clocks nor heaps. A process that has the room itself only says busy, as the others' word may be a beat old.
     */
    private Optional<Refusal> lackOfRoom(Order order) {
        if (!(order.instruction() instanceof Instruction.ListAuction terms)
                || !(ledger.judge(order) instanceof Outcome.Listed)
                || pool.listings().contains(terms.listing())
                || postponements.haveRoomFor(terms.listing())) {
            return Optional.empty();
        }
        List<Listing> listings = Stream.of(
                        ledger.unsettled().stream().map(Auction::listing).toList(),
                        pool.listings(),
                        List.of(terms.listing()))
                .flatMap(List::stream)
                .distinct()
                .toList();
        Set<String> names = listings.stream().map(Listing::name).collect(Collectors.toSet());
        int keptPlaces = postponements.kept(_ -> 1, names);
        if (keptPlaces > 0 && names.size() + keptPlaces > Ledger.MAX_UNSETTLED) {
            return Optional.of(Refusal.TOO_MANY_AUCTIONS);
        }
        int lots = listings.stream().mapToInt(listing -> listing.lots().size()).sum()
                + postponements.kept(Ended::lots, names);
        boolean fitsHere = lots <= ShardLimits.lotsThatFit(self.host().heapBytes(), entriesTaken.getAsInt());
        int withoutRoom = self.liveness().peersWithoutRoomFor(lots) + (fitsHere ? 0 : 1);
        return self.cluster().size() - withoutRoom >= self.cluster().quorum()
                ? Optional.empty()
                : Optional.of(fitsHere ? Refusal.BUSY : Refusal.NO_ROOM);
    }

    /** It waits for the sync, so that whoever is answered also finds the block in the archive. */
    private void answer(Order order, Consumer<OrderReply> reply) {
        ledger.decided(order)
                .ifPresentOrElse(
                        decided -> self.store()
                                .afterSync(() -> reply.accept(
                                        new OrderReply(decided.outcome(), archive.commit(decided.height())))),
                        () -> reply.accept(refusal(ledger.wants(order) ? Refusal.BUSY : whyUnwanted(order))));
    }

    /** A process that is behind the order's signer may lack the grant of its key. */
    private Refusal whyUnwanted(Order order) {
        if (ledger.successor().isPresent()) {
            return Refusal.HANDED_OVER;
        }
        return ledger.objection(order)
                .filter(_ -> !ledger.isTooOld(order))
                .map(why -> ledger.height() < order.height() ? Refusal.BUSY : why)
                .orElse(Refusal.TOO_OLD);
    }

    private static OrderReply refusal(Refusal refusal) {
        return new OrderReply(new Outcome.Refused(refusal, ""), Optional.empty());
    }
}
