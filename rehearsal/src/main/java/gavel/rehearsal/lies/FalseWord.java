package gavel.rehearsal.lies;

import gavel.core.host.Peer;
import gavel.core.message.LaneMessage;
import gavel.core.message.Message;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchHeader;
import java.time.Duration;
import java.util.List;

/** Vouches for the whole of each lane as it begins. */
record FalseWord(Forger forger) implements Deceit {
    /** Word of a lane that the receiver has yet to hear of is dropped. */
    private static final Duration AFTER_THE_PROPOSAL = Duration.ofMillis(60);

    @Override
    public void hear(Peer from, Message message) {
        for (Batch batch : Forger.proposed(message).filter(it -> it.header().number() == 1).stream()
                .toList()) {
            BatchHeader header = batch.header();
            Message word = new LaneMessage.Vouch(
                    header.auction(), List.of(new LaneMessage.Height(header.lane(), Integer.MAX_VALUE)), false);
            forger.host().after(AFTER_THE_PROPOSAL, () -> forger.broadcast(word));
        }
    }
}
