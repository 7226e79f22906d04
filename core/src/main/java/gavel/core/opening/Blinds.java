package gavel.core.opening;

import gavel.core.host.Self;
import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.group.Scalar;
import gavel.protocol.ledger.Auction;
import gavel.protocol.opening.Blind;
import gavel.protocol.opening.Form;
import gavel.protocol.opening.OpenBlinds;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;

/** What this process knows of an auction's blinds: the keys that the log fixes, and after the unlock their values. */
final class Blinds {
    private final Self self;
    private final Auction auction;
    private Map<Integer, Element> blindedKeys = Map.of();
    private Optional<OpenBlinds> open;

    Blinds(Self self, Auction auction) {
        this.self = self;
        this.auction = auction;
        this.open = Tables.BLINDS.get(self.store(), auction.id());
    }

    /** Takes in the blinds that have been logged since the last call, and says whether there were any. */
    boolean refresh() {
        int before = blindedKeys.size();
        for (int validator = 1; validator <= self.cluster().size(); validator++) {
            Blind blind = auction.blind(validator).orElse(null);
            if (blind != null && !blindedKeys.containsKey(validator)) {
                Group group = Group.standard();
                Element shareKey = self.cluster().key().shareKey(blind.validator());
                Map<Integer, Element> more = new HashMap<>(blindedKeys);
                more.put(
                        blind.validator(),
                        group.decode(shareKey.bytes())
                                .add(group.decode(blind.key().bytes()))
                                .element());
                blindedKeys = Map.copyOf(more);
            }
        }
        return blindedKeys.size() > before;
    }

    /** What each admitted validator proves its shares against: Y_j, or Y_j + Z_j. A job may keep it. */
    IntFunction<Element> shareKeys(Form form) {
        Map<Integer, Element> keys = blindedKeys;
        return form == Form.PLAIN
                ? self.cluster().key()::shareKey
                : validator -> Objects.requireNonNull(keys.get(validator));
    }

    Optional<OpenBlinds> open() {
        return open;
    }

    void open(OpenBlinds values) {
        open = Optional.of(values);
        Tables.keep(self.store(), Tables.BLINDS, values, auction.id());
    }

    /** The form in which chunks are combined now. */
    Form form() {
        return open.isPresent() ? Form.PLAIN : Form.BLINDED;
    }

    /** Whether there are enough of them for anything to be combined. */
    boolean suffice() {
        return open.isPresent() || blindedKeys.size() >= self.cluster().quorum();
    }

    /** Whether a validator's shares in this form can go into a combination now. */
    boolean admit(int validator, Form shares) {
        return shares == Form.PLAIN
                ? open.isPresent()
                : blindedKeys.containsKey(validator)
                        && open.map(values -> values.has(validator)).orElse(true);
    }

    /** What to take off an admitted validator's shares to get the form in which chunks are combined now. */
    Scalar toRemove(int validator, Form shares) {
        return open.filter(_ -> shares == Form.BLINDED)
                .map(values -> values.of(validator))
                .orElse(Scalar.ZERO);
    }
}
