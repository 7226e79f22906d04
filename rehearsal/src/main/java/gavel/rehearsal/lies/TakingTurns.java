package gavel.rehearsal.lies;

import gavel.core.host.Peer;
import gavel.core.message.CloseMessage;
import gavel.core.message.LogMessage;
import gavel.core.message.Message;
import gavel.core.message.OpeningMessage;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.ledger.Command;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Form;
import gavel.protocol.opening.Places;
import gavel.protocol.opening.ProvedBlind;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Does no work on an opening, and gives each sign that could make the others wait afresh, one turn after the member before. */
final class TakingTurns implements Deceit {
    /** Short enough that each turn comes before the honest give up on the last. */
    private static final Duration TURN = Duration.ofMillis(1_500);

    /** Enough to count as a backlog, and too little to be passed over for. */
    private static final Duration BACKLOG = Duration.ofMillis(200);

    /** Another liar may name any length. */
    private static final int LONGEST_LANE = 1 << 18;

    private final Map<LaneId, Integer> lengths = new HashMap<>();
    private final Forger forger;
    private final int place;
    private final Set<Digest> closed = new HashSet<>();
    private final Map<Digest, Message> blinds = new HashMap<>();

    /** @param place among the members, from 1 */
    TakingTurns(Forger forger, int place) {
        this.forger = forger;
        this.place = place;
    }

    @Override
    public void hear(Peer from, Message message) {
        Forger.proposed(message)
                .map(Batch::header)
                .ifPresent(header -> lengths.merge(header.lane(), Math.min(header.end(), LONGEST_LANE), Math::max));
        if (message instanceof CloseMessage.Sealed sealed && closed.add(sealed.auction())) {
            forger.host().after(TURN.multipliedBy(place), () -> takeTurn(sealed));
        }
    }

    @Override
    public void send(List<Peer> to, Message message, BiConsumer<List<Peer>, Message> onward) {
        switch (message) {
            case OpeningMessage _ -> {}
            case LogMessage.Submit(Command.PublishProvedBlind(ProvedBlind blind))
            when blind.validator() == forger.peer().validator() -> blinds.put(blind.auction(), message);
            case Message.Heartbeat beat ->
                onward.accept(
                        to,
                        new Message.Heartbeat(
                                beat.wallNs(),
                                beat.active(),
                                BACKLOG.toNanos(),
                                false,
                                beat.lotsThatFit(),
                                beat.headsPerSecond()));
            default -> onward.accept(to, message);
        }
    }

    private void takeTurn(CloseMessage.Sealed sealed) {
        Optional.ofNullable(blinds.get(sealed.auction())).ifPresent(forger::broadcast);
        Stream<ChunkId> ofLanes = sealed.report().claims().tips().stream()
                .flatMap(
                        tip -> ChunkId.covering(Optional.of(tip.lane()), lengths.getOrDefault(tip.lane(), 0)).stream());
        Stream.concat(Stream.of(ChunkId.first(Optional.empty())), ofLanes)
                .forEach(chunk ->
                        forger.broadcast(new OpeningMessage.Ask(sealed.auction(), chunk, Places.NONE, Form.BLINDED)));
    }
}
