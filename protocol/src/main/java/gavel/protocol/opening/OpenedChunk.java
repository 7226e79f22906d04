package gavel.protocol.opening;

import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import gavel.crypto.tdh2.CheckedCiphertexts;
import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.Quorum;
import gavel.crypto.tdh2.ThresholdKey;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * All that an auditor needs, besides the cluster file and the ciphertexts, to open one chunk for itself. The blinds
 * need no proof of their own: the members' proofs hold under no others.
 *
 * @param blinds each member's, in the order of the proofs; zeros for a plain combination
 */
public record OpenedChunk(Combination combination, List<Scalar> blinds) {
    public OpenedChunk {
        if (blinds.size() != combination.proofs().size()) {
            throw new IllegalArgumentException(
                    blinds.size() + " blinds for " + combination.proofs().size() + " proofs");
        }
    }

    public static OpenedChunk of(Combination combination, OpenBlinds blinds) {
        List<Integer> members = combination.members();
        return new OpenedChunk(
                combination,
                combination.form() == Form.PLAIN
                        ? Collections.nCopies(members.size(), Scalar.ZERO)
                        : members.stream().map(blinds::of).toList());
    }

    public ChunkId id() {
        return combination.chunk();
    }

    /** The z in W = (x + z)u. */
    public Scalar blind(ThresholdKey key) {
        return new Quorum(key, combination.members()).combineScalars(blinds);
    }

    /** The chunk's amounts, or nothing if this is not its true opening. */
    public Optional<long[]> amounts(Chunk chunk) {
        CheckedCiphertexts ciphertexts = chunk.ciphertexts();
        ThresholdKey key = ciphertexts.key();
        List<Integer> members = combination.members();
        if (!Quorum.isQuorum(key, members)) {
            return Optional.empty();
        }
        Points shareKeys =
                Group.standard().decode(members.stream().map(key::shareKey).toList());
        List<Element> blindedKeys =
                shareKeys.add(Group.standard().generator().multiply(blinds)).elements();
        return ciphertexts
                .fold(combination.claim())
                .filter(fold -> fold.provesCombination(combination.proofs(), j -> blindedKeys.get(members.indexOf(j))))
                .flatMap(_ -> combination.claim().elements().decode(ciphertexts.validCount()))
                .map(blinded -> chunk.amounts(Elements.of(ciphertexts.unblind(blinded, blind(key)))));
    }
}
