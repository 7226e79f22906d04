package gavel.crypto.tdh2;

import gavel.crypto.group.Element;
import gavel.crypto.group.FixedBase;
import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Wire;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sealing, checking and unmasking. With H the second generator and r, s random, a ciphertext is
 *
 * <pre>
 * u = rG, body = message XOR hash(u, rY), u-bar = rH, w = sG, w-bar = sH, f = s + er
 * e = hash(Y, label, u, u-bar, w, w-bar, body)
 * </pre>
 *
 * <p>It hides the message but not its length, and it does not say who made it.
 */
public final class Tdh2 {
    public static final int MAX_MESSAGE_BYTES = Digest.SIZE;

    private static final Domain GENERATOR = new Domain("tdh2-generator");
    private static final Domain NONCE = new Domain("tdh2-nonce");
    private static final Domain MASK = new Domain("tdh2-mask");
    private static final Domain CHALLENGE = new Domain("tdh2-challenge");

    /** H. It comes from a hash, so nobody knows its logarithm. */
    public static final Element SECOND_GENERATOR =
            Group.standard().hashToGroup(Wire.concat(GENERATOR.hash(0), GENERATOR.hash(1)));

    /** Gives each message its label, which may depend on the parts of the ciphertext that exist by then. */
    @FunctionalInterface
    public interface Labeller {
        Digest label(int index, Element u, byte[] body);
    }

    /** Hides each message under a hash of its u and its K = rY. */
    @FunctionalInterface
    public interface Masker {
        byte[] body(int index, Element u, Element k);
    }

    private Tdh2() {}

    /** Seals each message. {@code random} must be fit for secrets: whoever can predict it can read them. */
    public static List<Ciphertext> seal(
            ThresholdKey key, List<byte[]> messages, Labeller labeller, RandomGenerator random) {
        List<Scalar> r = Stream.generate(() -> Scalar.random(random))
                .limit(messages.size())
                .toList();
        return seal(key, messages, r, labeller, random);
    }

    /**
     * Seals each message with the r at its position. Whoever knows an r can read its message, and one r must never meet two
     * messages. The proofs' nonces still come from {@code random}.
     */
    public static List<Ciphertext> seal(
            ThresholdKey key, List<byte[]> messages, List<Scalar> r, Labeller labeller, RandomGenerator random) {
        return seal(key, r, (i, u, k) -> unmask(u, k, messages.get(i)), labeller, (_, _) -> Scalar.random(random));
    }

    /**
     * The same with a mask of the caller's. Two proofs with one nonce would give r away, so here the nonce also depends on r
     * and the label, in case a restored machine draws the same bytes twice. The label must therefore cover the body.
     */
    public static List<Ciphertext> seal(
            ThresholdKey key, List<Scalar> r, Masker masker, Labeller labeller, RandomGenerator random) {
        return seal(
                key,
                r,
                masker,
                labeller,
                (secret, label) -> Scalar.random(random).add(nonceOffset(secret, label)));
    }

    private static Scalar nonceOffset(Scalar r, Digest label) {
        MessageDigest sha = NONCE.start();
        sha.update(r.bytes());
        return Scalar.reduce(sha.digest(label.bytes()));
    }

    private static List<Ciphertext> seal(
            ThresholdKey key,
            List<Scalar> r,
            Masker masker,
            Labeller labeller,
            BiFunction<Scalar, Digest, Scalar> nonce) {
        Group group = Group.standard();
        FixedBase second = group.fixedBase(SECOND_GENERATOR);
        int count = r.size();

        List<Elements> ofR = multiples(List.of(group.generator(), group.fixedBase(key.key()), second), r);
        Elements u = ofR.get(0);
        Elements k = ofR.get(1);
        Elements uBar = ofR.get(2);
        List<byte[]> bodies = IntStream.range(0, count)
                .mapToObj(i -> masker.body(i, u.get(i), k.get(i)))
                .toList();
        List<Digest> labels = IntStream.range(0, count)
                .mapToObj(i -> labeller.label(i, u.get(i), bodies.get(i)))
                .toList();
        List<Scalar> s = IntStream.range(0, count)
                .mapToObj(i -> nonce.apply(r.get(i), labels.get(i)))
                .toList();
        List<Elements> ofS = multiples(List.of(group.generator(), second), s);
        Elements w = ofS.get(0);
        Elements wBar = ofS.get(1);

        List<Ciphertext> sealed = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            byte[] body = bodies.get(i);
            byte[] proof = new byte[Proof.SIZE];
            uBar.get(i).write(proof, Proof.U_BAR);
            w.get(i).write(proof, Proof.W);
            wBar.get(i).write(proof, Proof.W_BAR);
            Scalar e = challenge(key, labels.get(i), u.get(i), proof, 0, body);
            sealed.add(new Ciphertext(u.get(i), Proof.complete(proof, s.get(i).add(e.multiply(r.get(i)))), body));
        }
        return sealed;
    }

    /** The K that shares would give, of each ciphertext that was sealed with the r at its position. */
    public static List<Optional<Element>> reopen(ThresholdKey key, List<Ciphertext> ciphertexts, List<Scalar> r) {
        Group group = Group.standard();
        Elements u = multiples(group.generator(), r);
        Elements k = multiples(group.fixedBase(key.key()), r);
        return IntStream.range(0, r.size())
                .mapToObj(i ->
                        Optional.of(k.get(i)).filter(_ -> ciphertexts.get(i).u().equals(u.get(i))))
                .toList();
    }

    /**
     * Checks each ciphertext against the label at its position. A ciphertext gets the same verdict alone and in any
     * batch, and bad ones cost at most what checking each alone would.
     */
    public static CheckedCiphertexts check(ThresholdKey key, List<Digest> labels, List<Ciphertext> ciphertexts) {
        int count = ciphertexts.size();
        if (labels.size() != count) {
            throw new IllegalArgumentException(labels.size() + " labels for " + count + " ciphertexts");
        }
        byte[] proofs = new byte[count * Proof.SIZE];
        List<Scalar> e = new ArrayList<>(count);
        List<Scalar> f = new ArrayList<>(count);
        BitSet valid = new BitSet(count);
        for (int i = 0; i < count; i++) {
            Ciphertext ciphertext = ciphertexts.get(i);
            int offset = i * Proof.SIZE;
            ciphertext.proof().write(proofs, offset);
            valid.set(i, Scalar.isCanonical(proofs, offset + Proof.F));
            e.add(challenge(key, labels.get(i), ciphertext.u(), proofs, offset, ciphertext.body()));
            f.add(valid.get(i) ? Scalar.read(proofs, offset + Proof.F) : Scalar.ZERO);
        }

        Group group = Group.standard();
        Points u = group.decode(ciphertexts.stream().map(Ciphertext::u).toList());
        Points uBar = group.decode(proofs, Proof.U_BAR, Proof.SIZE, count);
        Points w = group.decode(proofs, Proof.W, Proof.SIZE, count);
        Points wBar = group.decode(proofs, Proof.W_BAR, Proof.SIZE, count);
        for (Points points : List.of(u, uBar, w, wBar)) {
            // A bad encoding decodes to the identity, so this refuses both.
            valid.andNot(points.identities());
        }
        valid.and(group.equations(count)
                .plus(w)
                .plus(u, e)
                .minus(group.generator(), f)
                .and()
                .plus(wBar)
                .plus(uBar, e)
                .minus(group.fixedBase(SECOND_GENERATOR), f)
                .holding());

        byte[] kept = new byte[valid.cardinality() * Element.SIZE];
        for (int i = valid.nextSetBit(0), offset = 0; i >= 0; i = valid.nextSetBit(i + 1), offset += Element.SIZE) {
            ciphertexts.get(i).u().write(kept, offset);
        }
        return new CheckedCiphertexts(key, count, valid, new Elements(kept), u.select(valid));
    }

    /** The message in a body, given K = xu. A wrong K gives noise, not an error. */
    public static byte[] unmask(Element u, Element k, byte[] body) {
        requireFits(body);
        byte[] input = new byte[2 * Element.SIZE];
        u.write(input, 0);
        k.write(input, Element.SIZE);
        byte[] mask = MASK.start().digest(input);
        byte[] message = new byte[body.length];
        for (int i = 0; i < message.length; i++) {
            message[i] = (byte) (body[i] ^ mask[i]);
        }
        return message;
    }

    static void requireFits(byte[] message) {
        if (message.length > MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException(
                    "a sealed message is at most " + MAX_MESSAGE_BYTES + " bytes, not " + message.length);
        }
    }

    static Elements multiples(FixedBase base, List<Scalar> secrets) {
        return multiples(List.of(base), secrets).getFirst();
    }

    /** They are encoded together, which takes one inverse for all. */
    private static List<Elements> multiples(List<FixedBase> bases, List<Scalar> secrets) {
        List<Scalar> halves = secrets.stream().map(Scalar::half).toList();
        Elements all = Elements.ofTwice(Group.standard()
                .concat(bases.stream().map(base -> base.multiply(halves)).toList()));
        int count = secrets.size();
        return IntStream.range(0, bases.size())
                .mapToObj(base -> all.select(
                        IntStream.range(base * count, (base + 1) * count).toArray()))
                .toList();
    }

    /** Only the last part varies in length, so the parts need no separators. */
    private static Scalar challenge(ThresholdKey key, Digest label, Element u, byte[] proof, int offset, byte[] body) {
        MessageDigest sha = CHALLENGE.start();
        sha.update(key.key().bytes());
        sha.update(label.bytes());
        sha.update(u.bytes());
        sha.update(proof, offset, Proof.F);
        return Scalar.reduce(sha.digest(body));
    }
}
