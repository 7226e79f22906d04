package gavel.protocol.opening;

import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import gavel.crypto.tdh2.CheckedCiphertexts;
import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.ProvedShares;
import gavel.crypto.tdh2.Quorum;
import gavel.crypto.tdh2.Tdh2;
import gavel.crypto.tdh2.ThresholdKey;
import gavel.protocol.bid.Labels;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** An auction's logged blinds, checked against that auction's labels. Opening these opens the whole auction. */
public final class SealedBlinds {
    private final Digest auction;
    private final List<Blind> logged;
    private final List<Blind> blinds;
    private final CheckedCiphertexts ciphertexts;

    public SealedBlinds(ThresholdKey key, Digest auction, List<Blind> logged) {
        this.auction = auction;
        this.logged = logged;
        List<Digest> labels = logged.stream()
                .map(blind -> Labels.blind(auction, blind.validator()))
                .toList();
        ciphertexts = Tdh2.check(key, labels, logged.stream().map(Blind::sealed).toList());
        blinds = ciphertexts.valid().stream().mapToObj(logged::get).toList();
    }

    public Digest auction() {
        return auction;
    }

    /** Whether it was made of exactly these. */
    public boolean areOf(List<Blind> logged) {
        return this.logged.equals(logged);
    }

    public CheckedCiphertexts ciphertexts() {
        return ciphertexts;
    }

    /** Opens them with exactly a quorum's releases, which the caller has verified, and leaves out the wrong ones. */
    public OpenBlinds open(List<ProvedShares> releases) {
        List<Optional<Scalar>> values = firstCopies(releases);
        open(releases, values, i -> values.get(blinds.get(i).validator() - 1).isEmpty());
        return new OpenBlinds(List.copyOf(values), List.copyOf(releases));
    }

    /** Opens them with releases that nobody has verified, if every blind comes out right. Its logged key shows that. */
    public Optional<OpenBlinds> openUnverified(List<ProvedShares> releases) {
        if (!Quorum.isQuorum(
                        ciphertexts.key(),
                        releases.stream().map(ProvedShares::validator).toList())
                || releases.stream().anyMatch(release -> release.shares().size() != blinds.size())) {
            return Optional.empty();
        }
        return Optional.of(new OpenBlinds(List.copyOf(firstCopies(releases)), List.copyOf(releases)))
                .filter(open -> !blinds.isEmpty() && blinds.stream().allMatch(blind -> open.has(blind.validator())));
    }

    /** An honest validator's first copy is right, so the others are seldom needed. */
    private List<Optional<Scalar>> firstCopies(List<ProvedShares> releases) {
        List<Optional<Scalar>> values =
                new ArrayList<>(Collections.nCopies(ciphertexts.key().validators(), Optional.empty()));
        open(
                releases,
                values,
                i -> i == 0 || blinds.get(i - 1).validator() != blinds.get(i).validator());
        return values;
    }

    private void open(List<ProvedShares> releases, List<Optional<Scalar>> values, IntPredicate wanted) {
        int[] positions = IntStream.range(0, blinds.size()).filter(wanted).toArray();
        if (positions.length == 0) {
            return;
        }
        List<Points> shares = releases.stream()
                .map(release -> Group.standard()
                        .decode(Arrays.stream(positions)
                                .mapToObj(release.shares()::get)
                                .toList()))
                .toList();
        Quorum quorum = new Quorum(
                ciphertexts.key(),
                releases.stream().map(ProvedShares::validator).toList());
        Elements keys = Elements.of(quorum.combine(shares));
        for (int i = 0; i < positions.length; i++) {
            Blind copy = blinds.get(positions[i]);
            copy.open(keys.get(i)).ifPresent(value -> values.set(copy.validator() - 1, Optional.of(value)));
        }
    }
}
