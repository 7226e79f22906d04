package gavel.rehearsal.lies;

import gavel.core.host.Peer;
import gavel.core.message.LaneMessage;
import gavel.core.message.Message;
import gavel.core.message.OpeningMessage;
import gavel.crypto.group.Element;
import gavel.crypto.sign.Signature;
import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.ShareProof;
import gavel.protocol.bid.Content;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.opening.Openable;
import gavel.protocol.opening.OpenedHeads;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Spoils one element of a run, an amount or a verdict, and often a proof or a signature too, and vouches for every
 * batch. What it sends still decodes, so only arithmetic can tell.
 */
record BadShares(Forger forger) implements Deceit {
    @Override
    public void send(List<Peer> to, Message message, BiConsumer<List<Peer>, Message> onward) {
        for (Batch batch : Forger.proposed(message).stream().toList()) {
            BatchHeader header = batch.header();
            onward.accept(
                    to,
                    new LaneMessage.Vouch(
                            header.auction(),
                            List.of(new LaneMessage.Height(header.lane(), Integer.MAX_VALUE)),
                            false));
        }
        if (!(message instanceof OpeningMessage) || to.equals(List.of(forger.peer()))) {
            onward.accept(to, message);
            return;
        }
        Object spoilt = Records.rewrite(message, Elements.class, this::spoil);
        spoilt = Records.rewrite(
                spoilt,
                OpenedHeads.class,
                heads -> OpenedHeads.of(Collections.nCopies(
                        heads.all().size(), new OpenedHeads.Head(new Content(0, 0), Optional.empty()))));
        spoilt = switch (forger.random().nextInt(5)) {
            case 0, 1 -> Records.rewrite(spoilt, ShareProof.class, BadShares::spoil);
            case 2 -> Records.rewrite(spoilt, Signature.class, _ -> Signature.fromBytes(new byte[Signature.SIZE]));
            case 3 -> Records.rewrite(spoilt, Openable.class, openable -> new Openable(openable.size(), List.of(0)));
            default -> spoilt;
        };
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
