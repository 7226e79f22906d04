package gavel.rehearsal.lies;

import gavel.protocol.opening.OpenedBundle;
import gavel.core.host.Peer;
import gavel.core.message.Message;
import gavel.core.message.OpeningMessage;
import gavel.protocol.bid.Content;
import gavel.protocol.opening.Endorsement;
import gavel.protocol.opening.OpenedHeads;
import gavel.protocol.opening.Testimony;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** Sends a chunk's amounts as soon as it is combined, so that they come before the true ones. Every member signs them. */
record FalseAmounts(Forger forger, Cabal cabal) implements Deceit {
    @Override
    public void hear(Peer from, Message message) {
        switch (message) {
            case OpeningMessage.Proved proved -> announce(proved, proved.testimony());
            case OpeningMessage.Whole whole -> whole.testimony().ifPresent(testimony -> announce(whole, testimony));
            default -> {}
        }
    }

    private void announce(OpeningMessage.OfChunk about, Testimony testimony) {
        OpenedHeads heads = OpenedHeads.of(Collections.nCopies(
                testimony.openable().size(), new OpenedHeads.Head(new Content(1, 0), Optional.empty())));
        OpenedBundle opened = new OpenedBundle(List.of(about.chunk()), List.of(heads));
List<Endorsement> witnesses = new ArrayList<>(
                cabal.endorse(opened.statement(about.auction(), forger.peer().shard())));
        // They are too few, so it often pads them: with a repeat, or with a signature under another's name.
        if (forger.random().nextBoolean()) {
            Endorsement first = witnesses.getFirst();
            int named = forger.random().nextBoolean()
                    ? first.validator()
                    : forger.shard().getFirst().validator();
            witnesses.add(new Endorsement(named, first.signature()));
        }
        forger.broadcast(new OpeningMessage.Unsealed(about.auction(), opened, witnesses));
    }
}
