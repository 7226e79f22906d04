package gavel.crypto.dkg;

import gavel.crypto.dkg.Statement.Commit;
import gavel.crypto.dkg.Statement.Deal;
import gavel.crypto.dkg.Statement.Possession;
import gavel.crypto.dkg.Statement.Seen;
import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Wire;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One validator's part of Pedersen's key generation: its own random polynomial, and its checks of the others'. */
final class Dealer {
    private static final Domain SECRET = new Domain("ceremony-secret");
    private static final Domain DEALING = new Domain("ceremony-dealing");
    private static final Domain POSSESSION = new Domain("ceremony-possession");
    private static final Domain PAD = new Domain("ceremony-pad");

    private final Group group = Group.standard();
    private final Digest roster;
    private final int threshold;
    private final int self;
    private final Scalar decryptionKey;
    private final Scalar nonce;
    private final List<Scalar> polynomial;
    private final List<Element> commitments;

    Dealer(Roster roster, int self, Scalar seed, int coefficients) {
        this.roster = roster.id();
        this.threshold = roster.threshold();
        this.self = self;
        decryptionKey = uniform(SECRET.hash(seed, this.roster, self, "encryption"));
        nonce = uniform(SECRET.hash(seed, this.roster, self, "nonce"));
        polynomial = IntStream.range(0, coefficients)
                .mapToObj(i -> uniform(SECRET.hash(seed, roster.id(), self, "coefficient", i)))
                .toList();
        commitments = group.generator().multiply(polynomial).elements();
    }

    Commit commit() {
        return new Commit(dealing(self, commitments), group.generator().multiply(decryptionKey));
    }

    Deal deal(List<Seen> seen) {
        Element a = group.generator().multiply(nonce);
        Scalar f = nonce.add(challenge(self, commitments.getFirst(), a).multiply(polynomial.getFirst()));
        List<Scalar> shares = IntStream.rangeClosed(1, seen.size())
                .mapToObj(to -> evaluate(to).add(pad(self, to, seen.get(to - 1).commit())))
                .toList();
        return new Deal(seen, commitments, new Possession(a, f), shares);
    }

    /** The first thing wrong with another validator's deal, given its commit. */
    Optional<Fault> judge(int dealer, Commit commit, Deal deal) {
        // One commitment too many would raise the threshold unnoticed, and a quorum could then open nothing.
        if (deal.commitments().size() != threshold) {
            return Optional.of(Fault.WRONG_DEGREE);
        }
        if (!dealing(dealer, deal.commitments()).equals(commit.dealing())) {
            return Optional.of(Fault.BROKEN_COMMIT);
        }
        Points points = group.decode(deal.commitments());
        if (!points.identities().isEmpty()) {
            return Optional.of(Fault.BAD_COMMITMENT);
        }
        Possession proof = deal.possession();
        Points a = group.decode(proof.a().bytes());
        Points secret =
                points.select(0).multiply(challenge(dealer, deal.commitments().getFirst(), proof.a()));
        if (!a.allValid() || !a.add(secret).element().equals(group.generator().multiply(proof.f()))) {
            return Optional.of(Fault.NO_POSSESSION);
        }
        if (deal.shares().size() != deal.seen().size()
                || !evaluate(points, self).equals(group.generator().multiply(share(dealer, commit, deal)))) {
            return Optional.of(Fault.BAD_SHARE);
        }
        return Optional.empty();
    }

    /** This validator's share in a deal. */
    Scalar share(int dealer, Commit commit, Deal deal) {
        return deal.shares().get(self - 1).subtract(pad(dealer, self, commit));
    }

    /** The public image of a committed polynomial's value at a validator's number. */
    static Element evaluate(Points commitments, int validator) {
        List<Scalar> powers = Stream.iterate(Scalar.ONE, Scalar.of(validator)::multiply)
                .limit(commitments.size())
                .toList();
        return commitments.weightedSum(powers).element();
    }

    private Scalar evaluate(int validator) {
        return polynomial.reversed().stream()
                .reduce(
                        Scalar.ZERO,
                        (sum, c) -> sum.multiply(Scalar.of(validator)).add(c));
    }

    /**
     * The one-time pad on a share, from the Diffie-Hellman secret of its two validators' one-use keys. It hashes both
     * numbers, so a validator that copies another's key learns nothing from what is sent to it.
     */
    private Scalar pad(int from, int to, Commit other) {
        Element shared = group.decode(other.encryptionKey().bytes())
                .multiply(decryptionKey)
                .element();
        return uniform(PAD.hash(roster, from, to, shared));
    }

    private Digest dealing(int dealer, List<Element> committed) {
        return DEALING.hash(roster, dealer, Wire.concat(committed.toArray()));
    }

    private Scalar challenge(int dealer, Element constantTerm, Element a) {
        return uniform(POSSESSION.hash(roster, dealer, constantTerm, a));
    }

    private static Scalar uniform(Digest seed) {
        return Scalar.reduce(Wire.concat(SECRET.hash(seed, 0), SECRET.hash(seed, 1)));
    }
}
