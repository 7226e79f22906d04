package gavel.rehearsal.lies;

import gavel.core.host.Peer;
import gavel.core.message.CloseMessage;
import gavel.core.message.LaneMessage;
import gavel.core.message.LogMemory;
import gavel.core.message.Memory;
import gavel.core.message.Message;
import gavel.core.message.RecoveryMessage;
import gavel.protocol.close.Cut;
import gavel.protocol.close.Report;
import gavel.protocol.lane.CertificateBundle;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Votes like an honest validator, and afterwards claims to hold nothing. */
record Omission(Forger forger) implements Deceit {
    private static final Cut NOTHING = new Cut(List.of());

    @Override
    public void send(List<Peer> to, Message message, BiConsumer<List<Peer>, Message> onward) {
        onward.accept(
                to,
                switch (message) {
                    case CloseMessage.Sealed(var auction, var _) ->
                        new CloseMessage.Sealed(
                                auction, new Report(NOTHING, forger.vote(Report.statement(auction, NOTHING))));
                    case CloseMessage.ProposeCut(var auction, var _, var _) ->
                        new CloseMessage.ProposeCut(auction, NOTHING);
                    case LaneMessage.Certified(var auction, var _, var _) ->
                        new LaneMessage.Certified(auction, CertificateBundle.EMPTY, false);
                    case LaneMessage.Batches(var auction, var asked, var _) ->
                        new LaneMessage.Batches(auction, asked, List.of());
                    case RecoveryMessage.Tell tell ->
                        new RecoveryMessage.Tell(
                                tell.nonce(),
                                false,
                                tell.boots().stream()
                                        .filter(boot -> boot.validator()
                                                == forger.peer().validator())
                                        .toList(),
                                tell.memory().map(_ -> new Memory(LogMemory.EMPTY, Optional.empty())));
                    default -> message;
                });
    }
}
