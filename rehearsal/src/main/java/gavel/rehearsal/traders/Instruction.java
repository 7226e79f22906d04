package gavel.rehearsal.traders;

import gavel.client.trader.Consent;
import gavel.client.trader.Put;
import gavel.client.trader.Slip;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.rehearsal.workload.BidRow;
import java.util.Optional;

/** A workload's row in a trader's words. */
record Instruction(BidRow bid, String lot) {
    /** Accounts have many bids on a lot, and choose their deposits. */
    static final Consent CONSENT = Consent.of(Slip.Kind.FURTHER, Slip.Kind.DEPOSIT);

    /** Above any line that a workload is likely to name. */
    private static final long OWN_LINES = 100_000_000_000_000_000L;

    String line() {
        return Long.toString(bid.line() == BidRow.OWN_LINE ? OWN_LINES + bid.row() : bid.line());
    }

    Put put() {
        return bid.withdraws() ? Put.withdrawal(lot, line()) : Put.bid(wish());
    }

    Wish wish() {
        Wish wish = Wish.of(lot, new Money(bid.amount()), Optional.of(new Money(bid.deposit())), "")
                .onLine(line());
        return bid.quantity() == 0 ? wish : wish.withQuantity(bid.quantity());
    }
}
