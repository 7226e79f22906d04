package gavel.rehearsal.secrecy;

import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.KeyShare;
import gavel.crypto.tdh2.Quorum;
import gavel.crypto.tdh2.SealedScalar;
import gavel.crypto.tdh2.ThresholdKey;
import gavel.protocol.Money;
import gavel.protocol.bid.Amounts;
import gavel.protocol.opening.Blind;
import gavel.protocol.opening.Envelope;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One key share short of a quorum. It tries every group element that it has heard as the key itself, and as its sender's
 * share: plain, under each of that sender's blinds that it can open, of any auction, and folded.
 *
 * @param outsidersShares which it does not have. They only pick the copy of a blind to attack, since all hold one value and a search of each takes minutes
 * @param heard by sender
 * @param foldWeights of the folds that cover a single ciphertext, which only multiply a share by a public number
 */
record Coalition(
        ThresholdKey key,
        List<KeyShare> shares,
        List<KeyShare> outsidersShares,
        Map<Integer, List<Element>> heard,
        List<List<Blind>> blinds,
        List<Scalar> foldWeights) {
    private static final Group GROUP = Group.standard();

    /** The same coalition, having heard one more thing. */
    Coalition told(int sender, List<Element> more) {
        Map<Integer, List<Element>> all = new TreeMap<>(heard);
        all.put(sender, Stream.concat(heard.get(sender).stream(), more.stream()).toList());
        return new Coalition(key, shares, outsidersShares, all, blinds, foldWeights);
    }

    /** Each amount that it can open. The zeros in a plaintext tell it which key is right. */
    List<Money> open(List<Envelope> targets) {
        Map<Integer, List<Scalar>> known =
                outsiders().parallel().collect(Collectors.toMap(outsider -> outsider, this::openBlinds));
        return targets.stream()
                .flatMap(target -> Stream.concat(
                                heard.values().stream().flatMap(List::stream),
                                outsiders()
                                        .flatMap(outsider -> keys(target.ciphertext(), outsider, known.get(outsider))))
                        .flatMap(k -> Amounts.money(target.open(k).cents()).stream())
                        .limit(1))
                .toList();
    }

    private Stream<Element> keys(Ciphertext target, int outsider, List<Scalar> itsBlinds) {
        Points raw = GROUP.decode(heard.get(outsider));
        return Stream.concat(Stream.of(raw), foldWeights.stream().map(weight -> raw.multiply(weight.invert())))
                .flatMap(unfolded -> Stream.concat(Stream.of(Scalar.ZERO), itsBlinds.stream())
                        .flatMap(blind -> combine(target, outsider, unfolded.subtract(times(target, blind, raw)))));
    }

    /** The values of a validator's blinds, where something that an outsider sent is a share of one. */
    private List<Scalar> openBlinds(int owner) {
        return blinds.stream()
                .filter(copies -> copies.getFirst().validator() == owner)
                .map(copies ->
                        copies.stream().filter(this::hasShareOf).findFirst().orElse(copies.getFirst()))
                .flatMap(blind -> {
                    List<Scalar> guesses = outsiders()
                            .flatMap(outsider -> combine(blind.sealed(), outsider, GROUP.decode(heard.get(outsider))))
                            .map(k -> SealedScalar.open(blind.sealed(), k))
                            .toList();
                    int right = GROUP.generator().multiply(guesses).elements().indexOf(blind.key());
                    return right < 0 ? Stream.empty() : Stream.of(guesses.get(right));
                })
                .toList();
    }

    private boolean hasShareOf(Blind copy) {
        Points u = GROUP.decode(copy.sealed().u().bytes());
        return outsidersShares.stream()
                .anyMatch(share -> heard.get(share.validator())
                        .contains(u.multiply(share.secret()).element()));
    }

    /** What the key would be, were each candidate the outsider's share. */
    private Stream<Element> combine(Ciphertext target, int outsider, Points candidates) {
        Quorum quorum = new Quorum(key, plus(shares.stream().map(KeyShare::validator), outsider));
        Scalar ours = quorum.combineScalars(plus(shares.stream().map(KeyShare::secret), Scalar.ZERO));
        Scalar theirs = quorum.combineScalars(plus(shares.stream().map(_ -> Scalar.ZERO), Scalar.ONE));
        return candidates.multiply(theirs).add(times(target, ours, candidates)).elements().stream();
    }

    private Stream<Integer> outsiders() {
        return heard.keySet().stream().filter(sender -> shares.stream().noneMatch(own -> own.validator() == sender));
    }

    /** The target's u times the scalar, once for each of {@code like}. */
    private static Points times(Ciphertext target, Scalar scalar, Points like) {
        return GROUP.decode(target.u().bytes()).multiply(scalar).select(new int[like.size()]);
    }

    private static <T> List<T> plus(Stream<T> first, T last) {
        return Stream.concat(first, Stream.of(last)).toList();
    }
}
