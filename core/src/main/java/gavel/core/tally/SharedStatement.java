package gavel.core.tally;

import gavel.core.host.Self;
import gavel.core.message.TallyMessage;
import gavel.protocol.quorum.Ballot;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Vote;
import gavel.wire.Digest;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One statement that every process of this shard works out for itself, signs, and sends to all the others. */
final class SharedStatement {
    private final Self self;
    private final Digest auction;
    private final TallyMessage.Kind kind;
    private final Seconder seconder;

    /** The latest vote of each validator that was quicker than this one. */
    private final Map<Integer, Vote> early = new TreeMap<>();

    private record Known(Ballot ballot, List<Digest> roots, Consumer<Certificate> onCertified) {}

    private @Nullable Known known;
    private int votesSent;

    /** Nobody seconds it. */
    SharedStatement(Self self, Digest auction, TallyMessage.Kind kind) {
        this(self, auction, kind, _ -> Optional.empty());
    }

    /** @param statementOf for the {@link Seconder} */
    SharedStatement(
            Self self, Digest auction, TallyMessage.Kind kind, Function<List<Digest>, Optional<Digest>> statementOf) {
        this.seconder = new Seconder(self, auction, kind, statementOf);
        this.self = self;
        this.auction = auction;
        this.kind = kind;
    }

    TallyMessage.Item item() {
        return new TallyMessage.Item(kind, self.shard());
    }

    void open(Digest statement, Consumer<Certificate> onCertified) {
        open(statement, List.of(), onCertified);
    }

    /** Starts counting, and votes. */
    void open(Digest statement, List<Digest> roots, Consumer<Certificate> onCertified) {
        known = new Known(new Ballot(self.cluster(), self.shard(), statement), roots, onCertified);
        vote();
        early.forEach(this::count);
        early.clear();
    }

    /** Whether it has only just voted, so that the peers' votes should be on their way. */
    boolean expectsVotes() {
        return votesSent == 1;
    }

    /** Whether it knows the statement, from its own work or a majority's. */
    boolean hasAVote() {
        return known != null || seconder.hasAgreed();
    }

    /** Votes unless it has. */
    void advance() {
        if (known != null && votesSent == 0) {
            vote();
        }
    }

    /**
     * Signs afresh, so that the vote knows the latest boots. It needs no sync first: the statement follows from the
     * log, so no later boot can sign another.
     */
    void vote() {
        if (known == null) {
            seconder.vote();
        } else if (self.active()) {
            votesSent++;
            self.broadcast(new TallyMessage.Signed(
                    auction, kind, known.roots(), self.vote(known.ballot().statement())));
        }
    }

    void onVote(int sender, TallyMessage.Signed signed) {
        if (known == null) {
            early.put(sender, signed.vote());
            seconder.onWord(sender, signed.roots());
        } else {
            count(sender, signed.vote());
        }
    }

    private void count(int sender, Vote vote) {
        Known now = Objects.requireNonNull(known);
        if (now.ballot().certificate().isEmpty()) {
            now.ballot().add(sender, vote).ifPresent(now.onCertified());
        }
    }
}
