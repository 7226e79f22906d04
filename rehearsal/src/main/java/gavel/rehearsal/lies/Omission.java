package gavel.rehearsal.lies;

import gavel.core.Peer;
import gavel.core.log.LogMemory;
import gavel.core.message.LaneMessage;
import gavel.core.message.Message;
import gavel.core.message.RecoveryMessage;
import gavel.core.recovery.Memory;
import gavel.protocol.close.Cut;
import gavel.protocol.close.Report;
import java.util.List;
import java.util.function.BiConsumer;

/** Votes like an honest validator, and afterwards claims to hold nothing. */
record Omission(Forger forger) implements Deceit {
    private static final Cut NOTHING = new Cut(List.of());

    @Override
    public void send(List<Peer> to, Message message, BiConsumer<List<Peer>, Message> onward) {
        onward.accept(
                to,
                switch (message) {
                    case LaneMessage.Sealed(var auction, var _, var _) ->
                        new LaneMessage.Sealed(
                                auction,
                                new Report(NOTHING, forger.vote(Report.statement(auction, NOTHING))),
                                List.of());
                    case LaneMessage.Tips(var auction, var _) -> new LaneMessage.Tips(auction, List.of());
                    case LaneMessage.Batches(var auction, var lane, var _) ->
                        new LaneMessage.Batches(auction, lane, List.of());
                    case RecoveryMessage.Tell tell ->
                        new RecoveryMessage.Tell(
                                tell.nonce(),
                                false,
                                tell.boots().stream()
                                        .filter(boot -> boot.validator()
                                                == forger.peer().validator())
                                        .toList(),
                                tell.memory().map(_ -> new Memory(LogMemory.EMPTY, List.of())));
                    default -> message;
                });
    }
}
