package gavel.protocol.opening;

import gavel.crypto.group.Scalar;
import gavel.crypto.tdh2.ProvedShares;
import java.util.List;
import java.util.Optional;

/**
 * An auction's blinds once a quorum has released them.
 *
 * @param values for each validator, the first for validator 1; empty if it logged no blind or a wrong one
 * @param releases the quorum's shares of the sealed blinds, from which anyone can get the same values
 */
public record OpenBlinds(List<Optional<Scalar>> values, List<ProvedShares> releases) {
    public boolean has(int validator) {
        return validator >= 1
                && validator <= values.size()
                && values.get(validator - 1).isPresent();
    }

    public Scalar of(int validator) {
        return values.get(validator - 1).orElseThrow();
    }

    /** Whether the combination gives its chunk's keys: it is plain, or every blind in it is right. */
    public boolean opens(Combination combination) {
        return combination.form() == Form.PLAIN
                || combination.members().stream().allMatch(this::has);
    }
}
