package gavel.protocol.legacy;

import gavel.protocol.bid.SlotTable;
import gavel.protocol.tally.Register;
import gavel.wire.Digest;
import java.util.Optional;

/** A {@link Register}'s entries as releases up to 3.0.0 read them: a change names the whole slot of a bid. */
record Changes(Register register) {
    boolean isChange(int slot) {
        return register.revision(slot) > 0 || register.isRetired(slot);
    }

    /** The slot of the bid as it was first sealed. */
    Digest original(int change) {
        return OldLayout.replaces(register.entries(change), register.index(change))
                .orElseThrow();
    }

    boolean isAffirmation(int slot) {
        return register.isRetired(slot) && affirms(slot).isPresent();
    }

    /** The number of the slot that an affirmation lets stand, or {@link SlotTable#ABSENT}. */
    int affirmed(int affirmation) {
        return register.find(affirms(affirmation).orElseThrow());
    }

    private Optional<Digest> affirms(int slot) {
        return OldLayout.affirms(register.entries(slot), register.index(slot));
    }
}
