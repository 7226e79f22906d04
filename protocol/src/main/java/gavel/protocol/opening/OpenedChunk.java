package gavel.protocol.opening;

import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import gavel.crypto.tdh2.Quorum;
import gavel.crypto.tdh2.ThresholdKey;
import gavel.crypto.tdh2.Unblinding;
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

    /** What the chunk's heads open to, or nothing if this is not their true opening. */
    public Optional<OpenedHeads> open(ThresholdKey key, Run run, Heads heads) {
        List<Integer> members = combination.members();
        if (!Quorum.isQuorum(key, members) || !heads.allow(id(), combination.skips())) {
            return Optional.empty();
        }
        Points shareKeys =
                Group.standard().decode(members.stream().map(key::shareKey).toList());
        List<Element> blindedKeys =
                shareKeys.add(Group.standard().generator().multiply(blinds)).elements();
        Chunk chunk = run.check(key, combination.skips().rest(run.size()));
        return chunk.ciphertexts()
                .fold(combination.claim())
                .filter(fold -> fold.provesCombination(combination.proofs(), j -> blindedKeys.get(members.indexOf(j))))
                .map(_ -> new Bodies(run, combination, chunk.openable(), heads.needless(id())))
                .map(bodies -> bodies.open(Unblinding.keys(bodies.u(), bodies.blinded(), blind(key))));
    }
}
