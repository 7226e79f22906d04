package gavel.client.former;

import gavel.wire.Digest;
import java.util.Optional;
import java.util.Set;

/**
 * What a trader allows of the things that are usually slips. Neither implies the other.
 *
 * @param force an amount outside its lot's range, a deposit equal to its amount, and new bids from a folder that lacks
 *     some of the account's entries
 * @param further a new bid on a lot where the account has another standing bid
 * @param shown present if it answers a preview, and then it covers nothing that has come about since
 */
public record Consent(boolean force, boolean further, Optional<Shown> shown) {
    /**
     * What a preview warned of.
     *
     * @param beside the slots of the bids that new ones would stand beside
     * @param oldCopy whether the folder was known to lack entries
     */
    public record Shown(Set<Digest> beside, boolean oldCopy) {}

    public Consent(boolean force, boolean further) {
        this(force, further, Optional.empty());
    }

    boolean coversOldCopy() {
        return force && shown.map(Shown::oldCopy).orElse(true);
    }

    boolean coversBeside(Digest slot) {
        return further && shown.map(it -> it.beside().contains(slot)).orElse(true);
    }

    boolean coversEverything() {
        return force && further && shown.isEmpty();
    }
}
