package gavel.rehearsal.lies;

import gavel.core.Peer;
import gavel.core.message.Message;
import gavel.core.message.OpeningMessage;
import gavel.crypto.group.Element;
import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.ShareProof;
import java.util.List;
import java.util.function.BiConsumer;

/** Spoils one element of a run, or a proof, or both. What it sends still decodes, so only arithmetic can tell. */
record BadShares(Forger forger) implements Deceit {
    @Override
    public void send(List<Peer> to, Message message, BiConsumer<List<Peer>, Message> onward) {
        if (!(message instanceof OpeningMessage) || to.equals(List.of(forger.peer()))) {
            onward.accept(to, message);
            return;
        }
        Object spoilt = Records.rewrite(message, Elements.class, this::spoil);
        if (forger.random().nextBoolean()) {
            spoilt = Records.rewrite(spoilt, ShareProof.class, BadShares::spoil);
        }
        onward.accept(to, (Message) spoilt);
    }

    private Elements spoil(Elements elements) {
        byte[] packed = elements.packed().clone();
        if (elements.size() > 0) {
            Element.GENERATOR.write(packed, forger.random().nextInt(elements.size()) * Element.SIZE);
        }
        return new Elements(packed);
    }

    private static ShareProof spoil(ShareProof proof) {
        return new ShareProof(proof.validator(), Element.GENERATOR, proof.a(), proof.b(), proof.f());
    }
}
