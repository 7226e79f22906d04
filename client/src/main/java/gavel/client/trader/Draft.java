package gavel.client.trader;

import gavel.protocol.Money;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import java.util.Optional;

/**
 * A line's new value, before it is sealed.
 *
 * @param header the line that its header names. A tied change has its bid's there
 * @param amount empty in a withdrawal
 * @param reference the text behind the mark, if the folder has it
 * @param original the entry that it seals again. If that is write-only then so is this, whichever process seals it
 */
record Draft(
        LineId id,
        Line header,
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
        return new Draft(id, header, raised, mark, amount, deposit, reference, origin, scope, original);
    }

    Draft tiedTo(Line its, long seen, long name) {
        return new Draft(id, its, revision, name, amount, deposit, reference, origin, new Scope.Tied(seen), original);
    }

    @Override
    public String toString() {
        return "a value of " + id;
    }
}
