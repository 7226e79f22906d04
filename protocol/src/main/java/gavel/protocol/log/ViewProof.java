package gavel.protocol.log;

import gavel.protocol.Cluster;
import gavel.protocol.quorum.Checks;
import gavel.protocol.quorum.Vote;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * A quorum's wishes to leave every view below some number, which proves the lowest such number. It only keeps liars
 * from moving the view. No block's safety rests on it, so wishes count together whatever their boots.
 */
public record ViewProof(List<Wish> wishes) {
    /** What view 0 needs. */
    public static final ViewProof FIRST = new ViewProof(List.of());

    public record Wish(long view, Vote vote) {
        private static final Domain STATEMENT = new Domain("log-wish");

        public static Digest statement(long view) {
            return STATEMENT.hash(view);
        }

        public BooleanSupplier check(Checks checks) {
            return checks.vote(0, statement(view), vote);
        }
    }

    public long view() {
        return wishes.stream().mapToLong(Wish::view).min().orElse(0);
    }

    public boolean verify(Cluster cluster) {
        long voters =
                wishes.stream().map(wish -> wish.vote().validator()).distinct().count();
        if (wishes.size() != cluster.quorum() || voters != wishes.size()) {
            return false;
        }
        Checks checks = new Checks(cluster);
        return Checks.all(wishes.stream().map(wish -> wish.check(checks)).toList())
                .getAsBoolean();
    }
}
