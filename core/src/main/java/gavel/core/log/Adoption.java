package gavel.core.log;

import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.message.LogMessage;
import gavel.protocol.Edition;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.quorum.Ballot;
import java.util.function.Consumer;

/**
 * Takes an upgraded cluster to the newest {@link Edition}. The first shard's processes vote for it as soon as they run, and a
 * quorum's votes go into the log. Nobody is waited for, since a process of another release is connected to none of them.
 */
final class Adoption {
    private final Self self;
    private final Ledger ledger;
    private final Consumer<Command> submit;
    private final Edition newest;
    private final Ballot ballot;
    private final Timing.Period resend;

    Adoption(Self self, Ledger ledger, Consumer<Command> submit) {
        this.self = self;
        this.ledger = ledger;
        this.submit = submit;
        this.newest = self.host().newestRules();
        this.ballot = new Ballot(self.cluster(), 0, Command.AdoptRules.statement(newest));
        this.resend = new Timing.Period(self.host(), Timer.ACROSS_SHARDS.ns());
    }

    void tick() {
        if (self.shard() == 0 && isDue() && self.active() && resend.due()) {
            self.host().send(self.shardPeers(), new LogMessage.RulesVote(newest, self.vote(ballot.statement())));
        }
    }

    void onVote(Peer from, LogMessage.RulesVote vote) {
        if (self.shard() == 0 && isDue() && from.shard() == 0 && vote.edition() == newest) {
            ballot.add(from.validator(), vote.vote())
                    .ifPresent(certificate -> submit.accept(new Command.AdoptRules(newest, certificate)));
        }
    }

    /** Whether the log has yet to adopt them. A log that has ended keeps its rules. */
    boolean isDue() {
        return !ledger.rules().has(newest) && ledger.successor().isEmpty();
    }
}
