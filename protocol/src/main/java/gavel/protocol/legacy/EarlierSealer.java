package gavel.protocol.legacy;

import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Prepared;
import gavel.protocol.bid.Scope;
import gavel.protocol.bid.Sealer;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Seals the forms of 4.0.0 and 5.0.0 that only their own listings take. No client calls it. It plays those releases' traders in the
 * simulator and in tests, since validators and audits must go on judging what they sent.
 */
public record EarlierSealer(Sealer sealer) {
    /** These bids without their lines, revisions and marks. They are write-only. */
    public Entries plain(List<Sealer.Value> bids, RandomGenerator random) {
        return Prepared.signed(sealer.prepareAltered(
                bids,
                header -> header.putLong(Entries.REVISION_AT, 0)
                        .put(Entries.LINE_AT, new byte[Line.SIZE])
                        .putLong(Entries.MARK_AT, Entries.NO_MARK),
                true,
                random));
    }

    public Entries conditional(Sealer.Value value, Scope.Conditional condition, RandomGenerator random) {
        return Prepared.signed(List.of(prepare(value, condition, false, random)));
    }

    /** In a listing whose marks end bids, it ends the one with its mark on whatever line, and no other. */
    public Entries byMark(Sealer.Value withdrawal, RandomGenerator random) {
        return conditional(
                withdrawal, new Scope.Conditional(withdrawal.revision().value() - 1, false), random);
    }

    public Prepared prepare(
            Sealer.Value value, Scope.Conditional condition, boolean writeOnly, RandomGenerator random) {
        return sealer.prepareAltered(List.of(value), condition::writeTo, writeOnly, random)
                .getFirst();
    }
}
