package gavel.sim;

import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.ledger.Draft;
import gavel.protocol.ledger.Order;
import gavel.sim.cast.Keys;
import gavel.sim.check.Witness;
import gavel.sim.world.Dice;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Every key that the exchange has made in a day on which it has several. */
final class KeyRing {
    private final Keys keys;
    private final Witness witness;
    private final Dice dice;
    private final List<SigningKey> all = new ArrayList<>();

    KeyRing(Keys keys, Witness witness, Dice dice) {
        this.keys = keys;
        this.witness = witness;
        this.dice = dice;
        all.add(keys.exchange());
    }

    SigningKey make() {
        all.add(SigningKey.generate(dice));
        return all.getLast();
    }

    /** The order under keys that can give it now, and under none to spare. It is empty if no keys can any more. */
    Optional<Order> sign(Order order) {
        List<SigningKey> signers = new ArrayList<>(all);
        if (!allows(signers, order)) {
            return Optional.empty();
        }
        for (SigningKey spare : dice.some(all, all.size())) {
            signers.remove(spare);
            if (!allows(signers, order)) {
                signers.add(spare);
            }
        }
        return Optional.of(sign(order, signers));
    }

    /** The same order under any one key, as a thief would try it. */
    Order steal(Order order) {
        return sign(order, List.of(dice.pick(all)));
    }

    private Order sign(Order order, List<SigningKey> signers) {
        Draft draft = new Draft(keys.cluster().id(), order.issuedNs(), order.content(), List.of());
        for (SigningKey signer : signers) {
            draft = draft.signedBy(signer);
        }
        return draft.order();
    }

    private boolean allows(List<SigningKey> signers, Order order) {
        List<VerifyingKey> named =
                signers.stream().map(SigningKey::verifyingKey).toList();
        return witness.exchangeKeys().allows(named, order.instruction(), order.height());
    }
}
