package gavel.rehearsal.lies;

import gavel.core.host.Peer;
import gavel.core.message.LaneMessage;
import gavel.core.message.LogMessage;
import gavel.core.message.Message;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.log.BlockHeader;
import gavel.protocol.log.Body;
import gavel.protocol.log.Phase;
import gavel.wire.Digest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.BiConsumer;

/** Tells some peers one thing and the rest another, in its lane and as the log's leader, and votes for everything. */
final class Equivocation implements Deceit {
    private static final int REMEMBERED = 64;

    private final Forger forger;
    private final Deque<Command> commands = new ArrayDeque<>();
    private final SequencedSet<Digest> done = new LinkedHashSet<>();

    Equivocation(Forger forger) {
        this.forger = forger;
    }

    @Override
    public void send(List<Peer> to, Message message, BiConsumer<List<Peer>, Message> onward) {
        Optional<Message> rival = switch (message) {
            case LaneMessage.Tick tick ->
                tick.batch()
                        .filter(batch -> batch.header().count() > 0)
                        .map(batch -> new LaneMessage.Tick(
                                tick.auction(),
                                tick.number(),
                                Optional.of(forger.rival(batch)),
                                tick.votes(),
                                tick.acks()));
            case LogMessage.Propose proposal -> proposal.body().map(body -> rival(proposal, body));
            default -> Optional.empty();
        };
        if (rival.isEmpty()) {
            onward.accept(to, message);
            return;
        }
        // Mostly the first still gets its quorum, so that the lane or the log moves on to further chances.
        List<Peer> peers = forger.shard();
        int spare = peers.size() - forger.cluster().quorum();
        int misled = forger.random().nextInt(4) == 0 ? peers.size() / 2 : spare;
        onward.accept(peers.subList(0, misled), rival.get());
        onward.accept(peers.subList(misled, peers.size()), message);
        forger.keepOffering(rival.get());
    }

    @Override
    public void hear(Peer from, Message message) {
        if (from.shard() != forger.peer().shard()) {
            return;
        }
        switch (message) {
            case LaneMessage.Tick tick ->
                tick.batch().ifPresent(batch -> {
                    // To some only, so that they have certificates which the others lack.
                    List<Peer> peers = forger.shard();
                    forger.host()
                            .send(peers.subList(0, 1 + forger.random().nextInt(peers.size())), forger.voteFor(batch));
                });
            case LogMessage.Propose proposal -> voteFor(proposal.view(), proposal.header());
            case LogMessage.Voted voted -> voteFor(voted.view(), voted.header());
            case LogMessage.Submit(Command command) -> {
                commands.addFirst(command);
                if (commands.size() > 4) {
                    commands.removeLast();
                }
            }
            default -> {}
        }
    }

    private void voteFor(long view, BlockHeader header) {
        for (Phase phase : Phase.values()) {
            Digest statement = phase.statement(view, header);
            if (isNew(statement)) {
                // To some only, so that some lock or commit and the others do not.
                List<Peer> peers = forger.shard();
                forger.host()
                        .send(
                                peers.subList(0, 1 + forger.random().nextInt(peers.size())),
                                new LogMessage.Voted(phase, view, header, forger.vote(statement)));
            }
        }
    }

    /** Another command that is waiting, such as a cut from other reports. An order's outcome is a guess. */
    private Message rival(LogMessage.Propose proposal, Body body) {
        Command other = commands.stream()
                .filter(command -> !body.commands().contains(command))
                .findFirst()
                .orElse(body.commands().getLast());
        Body rival = new Body(List.of(other));
        BlockHeader header = new BlockHeader(
                proposal.header().height(),
                proposal.header().parent(),
                rival.digest(),
                rival.order().map(order -> new BlockHeader.Decision(order.subject(), new Outcome.Applied())));
        return new LogMessage.Propose(proposal.view(), header, Optional.empty(), Optional.of(rival));
    }

    private boolean isNew(Digest digest) {
        boolean added = done.add(digest);
        if (done.size() > REMEMBERED) {
            done.removeFirst();
        }
        return added;
    }
}
