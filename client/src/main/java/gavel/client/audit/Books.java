package gavel.client.audit;

import gavel.protocol.Money;
import gavel.protocol.ledger.Bidders;
import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.ledger.Checkpoint;
import gavel.protocol.market.Collateral;
import gavel.protocol.market.Delivery;
import gavel.protocol.tally.Offer;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Status;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The money of one auction. The sums can exceed what one account may have, so they are plain decimals.
 *
 * @param deposits what the bids held at the close
 * @param refunded the deposits less the charges. Under a credit limit there are no deposits, and so no refunds
 * @param balancesSigned whether the validators' signed balances after the settlement were there to compare
 */
public record Books(Collateral collateral, String deposits, String charged, String refunded, boolean balancesSigned) {
    /** What the audit has checked of the sums. */
    public String describe() {
        return collateral == Collateral.DEPOSIT
                ? "%s in deposits = %s charged + %s refunded".formatted(deposits, charged, refunded)
                : charged + " charged, within each account's funds. A credit limit takes no deposits";
    }

    /** Adds rows up by account, with no use of the code that judged them. */
    static final class Keeper {
        private static final Set<Status> HOLDING =
                EnumSet.of(Status.UNOPENABLE, Status.OVER_DEPOSIT, Status.WON, Status.LOST);

        private static final BigDecimal HOUR = BigDecimal.valueOf(60);

        private final Settled day;
        private final boolean takesDeposits;
        private final Map<String, Integer> lotNumbers = new HashMap<>();
        private final Map<String, Long> heldCents = new HashMap<>();
        private final Map<String, BigDecimal> dueForMegawatts = new HashMap<>();

        /** What each account has won of the lot whose rows are coming. */
        private final Map<String, Long> wonMw = new HashMap<>();

        private String lot = "";

        Keeper(Settled day) {
            this.day = day;
            this.takesDeposits = day.auction().listing().market().collateral() == Collateral.DEPOSIT;
            for (int number = 0; number < day.result().lots().size(); number++) {
                lotNumbers.put(day.result().lots().get(number).lot(), number);
            }
        }

        /** A shard's rows must come lot by lot. */
        void add(RevealedRow row) {
            if (!row.lot().equals(lot)) {
                chargeMegawatts();
                lot = row.lot();
            }
            if (takesDeposits && HOLDING.contains(row.status())) {
                heldCents.merge(row.account(), row.deposit().cents(), Math::addExact);
            }
            row.megawatts()
                    .filter(mw -> mw.filled() > 0)
                    .ifPresent(mw -> wonMw.merge(row.account(), (long) mw.filled(), Long::sum));
        }

        Books close(Export export, Findings findings) {
            chargeMegawatts();
            Map<Integer, Money> settled = new HashMap<>();
            day.auction()
                    .charges()
                    .forEach(shard ->
                            shard.byAccount().forEach((account, due) -> settled.merge(account, due, Money::plus)));
            Map<String, Long> wholeLotsCents = day.result().lots().stream()
                    .flatMap(result -> result.winner().stream())
                    .collect(Collectors.toMap(
                            Offer::account, winner -> winner.amount().cents(), Math::addExact));
            Map<String, Long> chargedCents = new HashMap<>();
            Bidders bidders = day.auction().bidders();
            for (int account = 0; account < bidders.count(); account++) {
                String name = bidders.name(account);
                Money forMegawatts = settled.getOrDefault(account, Money.ZERO);
                BigDecimal due = dueForMegawatts.getOrDefault(name, BigDecimal.valueOf(0, 2));
                if (due.compareTo(BigDecimal.valueOf(forMegawatts.cents(), 2)) != 0) {
                    findings.add(Finding.of(
                            Finding.Kind.MONEY,
                            name + " is charged " + forMegawatts + " for megawatts that cost " + due.toPlainString()));
                }
                long charged = forMegawatts.cents() + wholeLotsCents.getOrDefault(name, 0L);
                long held = takesDeposits ? heldCents.getOrDefault(name, 0L) : charged;
                if (charged > held || held > bidders.fundsCents(account)) {
                    findings.add(Finding.of(
                            Finding.Kind.MONEY, name + " is charged more than its deposits, or they exceed its funds"));
                }
                chargedCents.put(name, charged);
            }
            BigDecimal deposits = sum(heldCents);
            BigDecimal charged = sum(chargedCents);
            return new Books(
                    day.auction().listing().market().collateral(),
                    deposits.toPlainString(),
                    charged.toPlainString(),
                    (takesDeposits ? deposits.subtract(charged) : deposits).toPlainString(),
                    findings.attempt(() -> compareBalances(day, export)).orElse(false));
        }

        private void chargeMegawatts() {
            wonMw.forEach((account, mw) -> {
                int number = lotNumbers.getOrDefault(lot, 0);
                long priceCents = day.result()
                        .lots()
                        .get(number)
                        .price()
                        .orElse(Money.ZERO)
                        .cents();
                int minutes = day.auction()
                        .listing()
                        .lots()
                        .get(number)
                        .delivery()
                        .orElse(Delivery.HOUR)
                        .minutes();
                BigDecimal due = BigDecimal.valueOf(priceCents, 2)
                        .multiply(BigDecimal.valueOf(mw * minutes))
                        .divide(HOUR, 2, RoundingMode.HALF_UP);
                dueForMegawatts.merge(account, due, BigDecimal::add);
            });
            wonMw.clear();
        }

        private static boolean compareBalances(Settled day, Export export) {
            List<CertifiedCheckpoint> signed = export.read(Export.BALANCES);
            for (CertifiedCheckpoint after : signed) {
                Fault.unless(
                        after.verify(day.cluster())
                                && day.after()
                                        .map(Checkpoint::height)
                                        .equals(Optional.of(after.checkpoint().height())),
                        Finding.Kind.FILE,
                        Export.BALANCES.name() + " is not what the validators signed after the settlement");
                Fault.unless(
                        after.checkpoint().equals(day.after().orElseThrow()),
                        Finding.Kind.MONEY,
                        "the balances that the validators signed do not follow from the log and the result");
            }
            return !signed.isEmpty();
        }

        private static BigDecimal sum(Map<String, Long> cents) {
            return cents.values().stream()
                    .map(value -> BigDecimal.valueOf(value, 2))
                    .reduce(BigDecimal.valueOf(0, 2), BigDecimal::add);
        }
    }
}
