package gavel.rehearsal.lies;

import gavel.core.host.Peer;
import gavel.core.message.CloseMessage;
import gavel.core.message.LaneMessage;
import gavel.core.message.LogMessage;
import gavel.core.message.Message;
import gavel.protocol.close.Report;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.Votes;
import gavel.protocol.log.ViewProof;
import java.util.List;
import java.util.function.BiConsumer;

/** Sends mutants of its own messages and of those it hears, signed anew where its own signature is all they need. */
final class Garbling implements Deceit {
    private static final double OWN = 0.3;

    /** Low enough that two such liars do not feed each other without end. */
    private static final double HEARD = 0.03;

    private final Forger forger;
    private final Mutator mutator;

    Garbling(Forger forger) {
        this.forger = forger;
        this.mutator = new Mutator(forger.random());
    }

    @Override
    public void send(List<Peer> to, Message message, BiConsumer<List<Peer>, Message> onward) {
        boolean garbles = forger.random().nextDouble() < OWN;
        if (garbles) {
            onward.accept(others(to), garble(message));
        }
        if (!garbles || forger.random().nextBoolean()) {
            onward.accept(to, message);
        }
    }

    @Override
    public void hear(Peer from, Message message) {
        if (!(message instanceof Message.Heartbeat) && forger.random().nextDouble() < HEARD) {
            Peer anyone = new Peer(
                    1 + forger.random().nextInt(forger.cluster().size()),
                    forger.random().nextInt(forger.cluster().shards()));
            forger.host()
                    .send(others(List.of(from, anyone)), forger.random().nextInt(4) == 0 ? message : garble(message));
        }
    }

    private List<Peer> others(List<Peer> peers) {
        return peers.stream().filter(peer -> !peer.equals(forger.peer())).toList();
    }

    private Message garble(Message message) {
        return switch (mutator.mutate(Message.class, message)) {
            case LaneMessage.Tick tick ->
                new LaneMessage.Tick(
                        tick.auction(),
                        tick.number(),
                        tick.batch().map(batch -> Batch.sign(batch.header(), batch.entries(), forger.identity())),
                        tick.votes().stream()
                                .map(votes -> new Votes(
                                        votes.batches(),
                                        forger.vote(votes.batches().statement(tick.auction()))))
                                .toList(),
                        tick.acks());
            case CloseMessage.Sealed(var auction, Report(var claims, var _)) ->
                new CloseMessage.Sealed(auction, new Report(claims, forger.vote(Report.statement(auction, claims))));
            case LogMessage.Wished(ViewProof.Wish(long view, var _)) ->
                new LogMessage.Wished(new ViewProof.Wish(view, forger.vote(ViewProof.Wish.statement(view))));
            case Message mutant -> mutant;
        };
    }
}
