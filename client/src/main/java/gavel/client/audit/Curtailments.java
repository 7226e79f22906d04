package gavel.client.audit;

import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.log.Block;
import gavel.protocol.market.Capacity;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.RevealedRow;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Works the refunds of an export's curtailments out again from the audited rows, with no use of the code that ordered them. */
final class Curtailments {
    private static final BigDecimal NOTHING = BigDecimal.valueOf(0, 2);

    private final Settled day;
    private final List<Block> blocks = new ArrayList<>();
    private final List<Instruction.Curtail> orders = new ArrayList<>();

    /** By the name of each curtailed lot, and then by account. */
    private final Map<String, Map<String, Integer>> wonMw = new HashMap<>();

    Curtailments(Settled day, Export export, Findings findings) {
        this.day = day;
        if (export.has(Export.CURTAILMENTS)) {
            findings.attempt(() -> export.read(Export.CURTAILMENTS))
                    .orElse(List.of())
                    .forEach(block ->
                            findings.attempt(() -> orders.add(order(block))).ifPresent(_ -> blocks.add(block)));
        }
        int expected = export.manifest(day.cluster()).curtailments().orElse(0);
        if (orders.size() < expected) {
            findings.add(Finding.of(
                    Finding.Kind.FILE,
                    "%s has %d of the export's %d curtailments"
                            .formatted(Export.CURTAILMENTS.name(), orders.size(), expected)));
        }
        orders.forEach(order ->
                order.lots().forEach(level -> wonMw.put(lot(level.lot()).name(), new HashMap<>())));
    }

    /** Those that have proved to be this auction's, in their order. */
    List<Block> blocks() {
        return blocks;
    }

    Capacity capacity() {
        Capacity capacity = day.auction().capacity();
        for (int at = 0; at < orders.size(); at++) {
            capacity = capacity.curtail(orders.get(at).lots(), blocks.get(at).height());
        }
        return capacity;
    }

    void add(RevealedRow row) {
        Map<String, Integer> byAccount = wonMw.get(row.lot());
        if (byAccount != null) {
            row.megawatts().ifPresent(mw -> byAccount.merge(row.account(), mw.filled(), Integer::sum));
        }
    }

    /** Call it after the last row. */
    Audit.CapacityChanges close(Findings findings) {
        Map<Integer, Integer> cutToMw = new HashMap<>();
        BigDecimal refunded = NOTHING;
        for (Instruction.Curtail order : orders) {
            SortedMap<String, BigDecimal> shortBy = new TreeMap<>();
            for (Capacity.Level level : order.lots()) {
                int fromMw = Optional.ofNullable(cutToMw.put(level.lot(), level.mw()))
                        .orElse(Integer.MAX_VALUE);
                wonMw.getOrDefault(lot(level.lot()).name(), Map.of())
                        .forEach((account, mw) -> shortBy.merge(
                                account,
                                cost(level.lot(), mw, fromMw).subtract(cost(level.lot(), mw, level.mw())),
                                BigDecimal::add));
            }
            for (Instruction.Transfer refund : order.refunds()) {
                shortBy.merge(refund.account(), euros(refund.amount()).negate(), BigDecimal::add);
                refunded = refunded.add(euros(refund.amount()));
            }
            shortBy.values().removeIf(euros -> euros.signum() == 0);
            shortBy.forEach((account, euros) -> findings.add(Finding.of(
                    Finding.Kind.REFUND,
                    "curtailment %d refunds %s %s too %s"
                            .formatted(
                                    order.earlier() + 1,
                                    account,
                                    euros.abs().toPlainString(),
                                    euros.signum() > 0 ? "little" : "much"))));
        }
        return new Audit.CapacityChanges(
                day.auction().capacity().amended().size(),
                SignedOrder.in(blocks, day.cluster(), day.stretch().ledger().exchangeKeys()),
                cutToMw.size(),
                refunded.toPlainString());
    }

    /** What an account pays for its award once the lot is cut to these MW. */
    private BigDecimal cost(int lot, int awardMw, int toMw) {
        LotResult result = day.result().lots().get(lot);
        long soldMw = result.cleared().map(LotResult.Cleared::soldMw).orElse(0);
        if (soldMw == 0) {
            return NOTHING;
        }
        long leftMw = awardMw * Math.min(toMw, soldMw) / soldMw;
        return euros(result.price().orElse(Money.ZERO))
                .multiply(BigDecimal.valueOf(
                        leftMw * lot(lot).product().orElseThrow().minutes()))
                .divide(BigDecimal.valueOf(60), 2, RoundingMode.HALF_UP);
    }

    private Instruction.Curtail order(Block block) {
        Optional<Order> applied = block.body()
                .order()
                .filter(order -> block.verify(day.cluster())
                        && order.verify(day.cluster())
                        && block.commit().outcome(day.cluster(), order).equals(Optional.of(new Outcome.Applied())));
        if (applied.map(Order::instruction).orElse(null) instanceof Instruction.Curtail order
                && order.auction().equals(day.id())
                && order.earlier() == orders.size()
                && order.lots().getLast().lot() < day.result().lots().size()) {
            return order;
        }
        throw new Fault(
                Finding.Kind.FILE,
                "part %d of %s is not this auction's next curtailment"
                        .formatted(orders.size() + 1, Export.CURTAILMENTS.name()));
    }

    private Listing.Lot lot(int position) {
        return day.auction().listing().lots().get(position);
    }

    private static BigDecimal euros(Money money) {
        return BigDecimal.valueOf(money.cents(), 2);
    }
}
