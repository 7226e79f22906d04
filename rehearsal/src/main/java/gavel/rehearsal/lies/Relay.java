package gavel.rehearsal.lies;

import gavel.core.host.Peer;
import gavel.core.message.Message;
import gavel.core.message.OpeningMessage;
import java.util.List;
import java.util.function.BiConsumer;

/** Tries to keep an opener combining for ever. All that it sends is true, so nothing shows it to be a liar. */
record Relay(Forger forger, Cabal cabal) implements Deceit {
    @Override
    public void hear(Peer from, Message message) {
        boolean asks = message instanceof OpeningMessage.Ask
                || (message instanceof OpeningMessage.Propose propose
                        && cabal.isWithholder(forger.peer(), propose.claim().digest()));
        if (asks) {
            cabal.passOn(forger.peer(), from, message);
        }
    }

    @Override
    public void send(List<Peer> to, Message message, BiConsumer<List<Peer>, Message> onward) {
        boolean sends = switch (message) {
            case OpeningMessage.Shared _ -> true;
            case OpeningMessage.Confirm confirm -> !cabal.isWithholder(forger.peer(), confirm.claim());
            default -> !(message instanceof OpeningMessage);
        };
        if (sends) {
            onward.accept(to, message);
        }
    }
}
