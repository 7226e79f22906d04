package gavel.core.opening;

import gavel.core.host.Backoff;
import gavel.core.host.CloseTimes;
import gavel.core.host.Host.Priority;
import gavel.core.host.Repeat;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.message.OpeningMessage.Held;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Command.HoldShard;
import gavel.protocol.quorum.Ballot;
import java.util.function.Consumer;

/** Gives the log what an unlock needs: this validator's blind, and a quorum's word that it holds the whole cut. */
final class Unlocker {
    private final Parts parts;
    private final Self self;
    private final Auction auction;
    private final Consumer<Command> submit;
    private final Ballot ballot;
    private final Backoff voting;
    private boolean blindOffered;

    Unlocker(Parts parts, Auction auction, Consumer<Command> submit) {
        this.parts = parts;
        this.self = parts.self();
        this.auction = auction;
        this.submit = submit;
        this.voting = new Backoff(self, Repeat.HELD);
        this.ballot = new Ballot(self.cluster(), self.shard(), HoldShard.statement(auction.id()));
    }

    void advance() {
        if (!self.active() || auction.unlock().isPresent()) {
            return;
        }
        if (!blindOffered && auction.blind(self.validator()).isEmpty()) {
            blindOffered = true;
            self.host()
                    .work(
                            Priority.NORMAL,
                            parts.gate()::sealBlind,
                            blind -> submit.accept(new Command.PublishProvedBlind(blind)));
        }
        if (parts.chunks().allHeld() && !auction.held(self.shard()) && voting.isDue(2 * Timer.TURN.ns())) {
            Held held = new Held(auction.id(), self.vote(ballot.statement()));
            self.store().afterSync(() -> self.broadcast(held));
        }
        offerCertificate();
    }

    void onHeld(int sender, Held held) {
        if (!auction.held(self.shard()) && ballot.certificate().isEmpty()) {
            ballot.add(sender, held.vote())
                    .ifPresent(_ -> self.closeTimes().reach(auction.listing(), CloseTimes.Step.HELD));
            offerCertificate();
        }
    }

    /** Offered again at each step: the log takes it only after the cut, which may reach this process later. */
    private void offerCertificate() {
        ballot.certificate()
                .filter(_ -> !auction.held(self.shard()))
                .ifPresent(certificate -> submit.accept(new HoldShard(auction.id(), self.shard(), certificate)));
    }
}
