package gavel.core.tally;

import gavel.core.host.Self;
import gavel.core.message.TallyMessage;
import gavel.protocol.quorum.Vote;
import gavel.wire.Digest;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Signs what a majority of the shard has worked out, so that a quorum need not wait for its slowest member. It makes the
 * statement itself from their roots, so even such a majority gets no signature of any other kind out of it.
 */
final class Seconder {
    private final Self self;
    private final Digest auction;
    private final TallyMessage.Kind kind;
    private final Function<List<Digest>, Optional<Digest>> statementOf;
    private final Map<Integer, List<Digest>> rootsBySender = new HashMap<>();
    private List<Digest> agreed = List.of();

    /** @param statementOf gives nothing for roots of the wrong shape */
    Seconder(Self self, Digest auction, TallyMessage.Kind kind, Function<List<Digest>, Optional<Digest>> statementOf) {
        this.self = self;
        this.auction = auction;
        this.kind = kind;
        this.statementOf = statementOf;
    }

    void onWord(int sender, List<Digest> roots) {
        if (agreed.isEmpty() && statementOf.apply(roots).isPresent()) {
            rootsBySender.put(sender, roots);
            int enough = Math.max(self.cluster().overlap(), self.cluster().size() / 2 + 1);
            if (Collections.frequency(rootsBySender.values(), roots) >= enough) {
                agreed = roots;
                vote();
            }
        }
    }

    boolean hasAgreed() {
        return !agreed.isEmpty();
    }

    void vote() {
        if (hasAgreed() && self.active()) {
            Vote vote = self.vote(statementOf.apply(agreed).orElseThrow());
            self.broadcast(new TallyMessage.Signed(auction, kind, agreed, vote));
        }
    }
}
