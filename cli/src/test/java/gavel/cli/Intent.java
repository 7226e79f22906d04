package gavel.cli;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * What the trader of a {@link Life} has said about one bid. It knows nothing of lines or revisions, so it cannot share a
 * mistake with the library: only the last instruction that was confirmed may stand, or one that was given since.
 */
final class Intent {
    static final String NOTHING = "nothing";

    final String lot;

    /** Whether it is the only bid on its lot. */
    final boolean sole;

    /** A sole bid gets a new one each time that it is placed. It is empty while it is not sure which of them stands. */
    String reference;

    /** The amount that it was placed with, as in a file that is sent again. */
    String placed = NOTHING;

    /** Whether that amount has had a receipt, so that giving it again is a repeat. */
    boolean wasPlaced;

    /** Its listing was cancelled, and nothing has been confirmed since. */
    boolean waits;

    private final Set<String> mayStand = new LinkedHashSet<>(Set.of(NOTHING));
    private final Set<String> everSaid = new HashSet<>();
    private boolean mayBeWithdrawn;

    Intent(String lot, String reference) {
        this.lot = lot;
        this.sole = reference.isEmpty();
        this.reference = reference;
    }

    String name() {
        return reference.isEmpty() ? lot : reference;
    }

    void give(String amount) {
        everSaid.add(amount);
        mayStand.add(amount);
        // Its folder's 'bid again' then leaves the line alone, though this may never arrive.
        if (waits) {
            mayStand.add(NOTHING);
        }
        mayBeWithdrawn |= amount.equals(NOTHING);
        if (sole && amount.equals(NOTHING)) {
            reference = "";
        }
    }

    void confirm(String amount) {
        mayStand.clear();
        waits = false;
        give(amount);
        mayBeWithdrawn = false;
    }

    /** A file's row is acknowledged. It may be a repeat, and that overrides nothing which is on its way. */
    void acknowledge() {
        wasPlaced = true;
        waits = false;
        if (!mayBeWithdrawn) {
            mayStand.remove(NOTHING);
        }
    }

    /** A new key leaves a clean slate. */
    void startAfresh() {
        confirm(NOTHING);
        wasPlaced = false;
    }

    Set<String> mayStand() {
        return mayStand;
    }

    /** Its amounts among bids such as "north 50". No two bids of a life have the same amount. */
    List<String> among(List<String> bids) {
        return bids.stream()
                .map(bid -> bid.split(" "))
                .filter(bid -> bid[0].equals(lot) && (sole || everSaid.contains(bid[1])))
                .map(bid -> bid[1])
                .toList();
    }
}
