package gavel.core.tally;

import gavel.core.host.Self;
import gavel.core.message.TallyMessage;
import gavel.protocol.quorum.Ballot;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Vote;
import gavel.protocol.tally.Certified;
import gavel.wire.Digest;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One statement that every process of this shard works out for itself, signs, and sends to all the others. */
final class SharedStatement {
    private final Self self;
    private final Digest auction;
    private final TallyMessage.Kind kind;
    private final Consumer<Certified> onCertified;

    /** The latest vote of each validator that was quicker than this one. */
    private final Map<Integer, Vote> early = new TreeMap<>();

    private record Known(Ballot ballot, Function<Certificate, Certified> certify) {}

    private @Nullable Known known;
    private int votesSent;

    SharedStatement(Self self, Digest auction, TallyMessage.Kind kind, Consumer<Certified> onCertified) {
        this.self = self;
        this.auction = auction;
        this.kind = kind;
        this.onCertified = onCertified;
    }

    TallyMessage.Item item() {
        return new TallyMessage.Item(kind, self.shard());
    }

    /** Starts counting, and votes. {@code certify} joins the certificate to what the statement is about. */
    void open(Digest statement, Function<Certificate, Certified> certify) {
        known = new Known(new Ballot(self.cluster(), self.shard(), statement), certify);
        vote();
        early.forEach(this::onVote);
        early.clear();
    }

    /** Whether it has only just voted, so that the peers' votes should be on their way. */
    boolean expectsVotes() {
        return votesSent == 1;
    }

    /** Votes unless it has. */
    void advance() {
        if (votesSent == 0) {
            vote();
        }
    }

    /**
     * Signs afresh, so that the vote knows the latest boots. It needs no sync first: the statement follows from the
     * log, so no later boot can sign another.
     */
    void vote() {
        if (known != null && self.active()) {
            votesSent++;
            self.broadcast(new TallyMessage.Signed(
                    auction, kind, self.vote(known.ballot().statement())));
        }
    }

    void onVote(int sender, Vote vote) {
        Known now = known;
        if (now == null) {
            early.put(sender, vote);
        } else if (now.ballot().certificate().isEmpty()) {
            now.ballot().add(sender, vote).map(now.certify()).ifPresent(onCertified);
        }
    }
}
