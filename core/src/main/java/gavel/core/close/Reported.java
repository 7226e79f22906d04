package gavel.core.close;

import gavel.core.host.Self;
import gavel.core.message.CloseMessage;
import gavel.core.repair.Tips;
import gavel.crypto.sign.Signature;
import gavel.protocol.close.Report;
import gavel.protocol.opening.Endorsement;
import gavel.protocol.quorum.Checks;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A validator's latest report, and what this process could show a peer for it. That is its certificates if they are few.
 * Liars can make any report rest on thousands, which no process could keep for all reports or send on to all peers. It
 * then shows the signatures of 2q-n validators that have each found them.
 */
final class Reported {
    private final Self self;
    private final Digest auction;
    private final Tips.Backing backing;
    private final List<Endorsement> endorsements = new ArrayList<>();
    private final BitSet answered = new BitSet();
    private Report report;
    private @Nullable Digest statement;
    private @Nullable Signature own;

    Reported(Self self, Digest auction, Report report, Tips.Backing backing) {
        this.self = self;
        this.auction = auction;
        this.report = report;
        this.backing = backing;
    }

    Report report() {
        return report;
    }

    Tips.Backing backing() {
        return backing;
    }

    /** The same claims, with other boots. */
    void signedAnew(Report same) {
        report = same;
    }

    /** Whether a cut may cover it. */
    boolean canBeShown() {
        return backing.isWhole() && (backing.keepsCertificates() || isEndorsed());
    }

    /** What goes with a cut that covers it. */
    Optional<CloseMessage.Backed> endorsed() {
        return backing.keepsCertificates()
                ? Optional.empty()
                : Optional.of(new CloseMessage.Backed(report.claims(), endorsements));
    }

    boolean awaitsWordOf(int validator) {
        return backing.isWhole() && !canBeShown() && !answered.get(validator);
    }

    Digest statement() {
        if (statement == null) {
            statement = CloseMessage.Backed.statement(self.cluster(), self.shard(), auction, report.claims());
        }
        return statement;
    }

    /** This process's word, once it has found every certificate. */
    Optional<CloseMessage.Backs> word() {
        if (own == null && backing.isWhole()) {
            own = self.identity().sign(statement());
        }
        return Optional.ofNullable(own).map(signature -> new CloseMessage.Backs(auction, statement(), signature));
    }

    /** Each validator has one try. */
    void onWord(int sender, CloseMessage.Backs word) {
        if (awaitsWordOf(sender) && word.statement().equals(statement())) {
            answered.set(sender);
            if (new Checks(self.cluster())
                    .signature(sender, statement(), word.signature())
                    .getAsBoolean()) {
                endorsements.add(new Endorsement(sender, word.signature()));
            }
        }
    }

    private boolean isEndorsed() {
        return endorsements.size() >= self.cluster().overlap();
    }
}
