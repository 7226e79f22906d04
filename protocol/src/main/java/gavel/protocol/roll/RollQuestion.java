package gavel.protocol.roll;

import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.protocol.api.Limits;
import gavel.protocol.ledger.Ledger;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A request to one validator for an {@link Extract}, or for one after another.
 *
 * @param nonce random, and new for each question
 * @param known how far the asker has its entries
 * @param mostEntries of an auction in which it lacks more, it wants none
 */
public record RollQuestion(Digest nonce, Optional<Signed> signed, List<Cursor> known, int mostEntries) {
    private static final Domain SIGNED = new Domain("roll-question");
    private static final Domain SALT = new Domain("roll-salt");
    private static final int MOST_CHAINS = 512;

    /** One whose answer serves everybody alike. Only its signers' times show how old that is. */
    public static final RollQuestion SHARED = anonymous(Digest.ZERO);

    /** It names the validator, which therefore cannot pass the question on. */
    public record Signed(VerifyingKey key, Signature signature) {}

    public RollQuestion {
        if (known.size() > Ledger.MAX_UNSETTLED
                || known.stream().anyMatch(cursor -> cursor.chains().size() > MOST_CHAINS)
                || mostEntries < 0
                || mostEntries > Limits.EXTRACT_ENTRIES) {
            throw new IllegalArgumentException(
                    "it must have at most %d cursors of %d chains, and ask for at most %d entries"
                            .formatted(Ledger.MAX_UNSETTLED, MOST_CHAINS, Limits.EXTRACT_ENTRIES));
        }
    }

    public static RollQuestion anonymous(Digest nonce) {
        return new RollQuestion(nonce, Optional.empty(), List.of(), 0);
    }

    public static RollQuestion sign(
            Cluster cluster, int validator, Digest nonce, SigningKey key, List<Cursor> known, int mostEntries) {
        Signature signature = key.sign(SIGNED.hash(cluster.id(), validator, nonce));
        return new RollQuestion(
                nonce, Optional.of(new Signed(key.verifyingKey(), signature)), fitted(known), mostEntries);
    }

    /** What the next extract for a watch answers. */
    public RollQuestion after(Extract extract) {
        List<Cursor> moved = extract.holdings().stream()
                .map(holding -> known(holding.cursor().auction()).plus(holding.cursor()))
                .toList();
        return new RollQuestion(nonce, signed, fitted(moved), mostEntries);
    }

    public Cursor known(Digest auction) {
        return known.stream()
                .filter(cursor -> cursor.auction().equals(auction))
                .findFirst()
                .orElseGet(() -> Cursor.start(auction));
    }

    /** Those of an extract's holdings whose entries it has. Each in turn is left out if it would take the extract past its limit. */
    public List<Own.Holding> wanted(List<Own.Holding> holdings) {
        List<Own.Holding> wanted = new ArrayList<>();
        long room = Limits.EXTRACT_ENTRIES;
        for (Own.Holding holding : holdings) {
            long lacking = lacks(holding);
            if (lacking <= Math.min(mostEntries, room)) {
                wanted.add(holding);
                room -= lacking;
            }
        }
        return wanted;
    }

    /** How many of its entries are beyond the known ones. */
    public long lacks(Own.Holding holding) {
        return holding.cursor().beyond(known(holding.cursor().auction()));
    }

    /** A chain that is left out merely comes again. */
    private static List<Cursor> fitted(List<Cursor> cursors) {
        return cursors.stream()
                .limit(Ledger.MAX_UNSETTLED)
                .map(cursor -> new Cursor(
                        cursor.auction(),
                        cursor.chains().stream().limit(MOST_CHAINS).toList()))
                .toList();
    }

    /** One that names no key needs no signature. */
    public boolean verify(Cluster cluster, int validator) {
        return signed.stream().allMatch(it -> it.key.verify(SIGNED.hash(cluster.id(), validator, nonce), it.signature));
    }

    /** The serial differs for each extract, so that a leaf that stays the same does not show as such. */
    public Asker asker(long serial) {
        return new Asker(SALT.hash(nonce, serial), signed.map(Signed::key));
    }
}
