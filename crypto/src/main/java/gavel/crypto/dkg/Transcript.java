package gavel.crypto.dkg;

import gavel.crypto.sign.Signature;
import gavel.crypto.tdh2.ThresholdKey;
import java.util.List;
import java.util.stream.IntStream;

/** The public record of a finished ceremony: every validator's signature on one key. */
public record Transcript(Roster roster, Statement.Confirm confirmed, List<Signature> signatures) {
    public ThresholdKey key() {
        return confirmed.key();
    }

    /** Whether all of the roster signed. The caller must see that the roster is the one it trusts. */
    public boolean verify() {
        return signatures.size() == roster.validators()
                && IntStream.rangeClosed(1, roster.validators())
                        .allMatch(j -> new Signed(j, confirmed, signatures.get(j - 1)).verify(roster));
    }
}
