package gavel.client.trader;

import gavel.protocol.Money;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import java.util.Optional;

/**
 * A line's new value, before it is sealed.
 *
 * @param amount empty in a withdrawal
 * @param reference the text behind the mark, if the folder has it
 * @param original the entry that it seals again. If that is write-only then so is this, whichever process seals it
 */
record Draft(
        LineId id,
        Revision revision,
        long mark,
        Optional<Ask> amount,
        Money deposit,
        String reference,
        Origin origin,
        Scope scope,
        Optional<Word> original) {
    Draft above(Draft earlier) {
        Revision raised = revision.above(Math.min(Revision.MOST - 1, earlier.revision.value()));
        return new Draft(id, raised, mark, amount, deposit, reference, origin, scope, original);
    }

    @Override
    public String toString() {
        return "a value of " + id;
    }
}
