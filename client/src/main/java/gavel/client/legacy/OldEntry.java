package gavel.client.legacy;

import gavel.protocol.Money;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Precedence;
import gavel.protocol.lane.Receipt;
import gavel.protocol.tally.ProvedRow;
import gavel.protocol.tally.RevealedRow;
import java.util.Optional;

/**
 * An entry in a trader's folder from before 4.0.0, with what that folder knew of it.
 *
 * @param line stands for the bid that it belongs to
 * @param precedence puts that bid's entries in the order of their changes
 * @param amount empty for a withdrawal, and if another copy of the folder sealed it
 */
public record OldEntry(
        Entries entry,
        String lot,
        Line line,
        Precedence precedence,
        Optional<Money> amount,
        String reference,
        Optional<Receipt> receipt,
        Optional<Reason> refusal,
        Optional<RevealedRow> row,
        Optional<ProvedRow> proof,
        boolean excluded) {
    @Override
    public String toString() {
        return "the entry in slot " + precedence.slot();
    }
}
