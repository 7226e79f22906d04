package gavel.protocol.opening;

import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import gavel.crypto.tdh2.CheckedCiphertexts;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.ProvedShares;
import gavel.crypto.tdh2.Quorum;
import gavel.crypto.tdh2.Tdh2;
import gavel.crypto.tdh2.ThresholdKey;
import gavel.protocol.bid.Labels;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** An auction's logged blinds, checked against that auction's labels. Opening these opens the whole auction. */
public final class SealedBlinds {
    private final Digest auction;
    private final List<Blind> blinds;
    private final CheckedCiphertexts ciphertexts;

    public SealedBlinds(ThresholdKey key, Digest auction, List<Blind> logged) {
        this.auction = auction;
        List<Digest> labels = logged.stream()
                .map(blind -> Labels.blind(auction, blind.validator()))
                .toList();
        ciphertexts = Tdh2.check(key, labels, logged.stream().map(Blind::sealed).toList());
        blinds = ciphertexts.valid().stream().mapToObj(logged::get).toList();
    }

    public Digest auction() {
        return auction;
    }

    public CheckedCiphertexts ciphertexts() {
        return ciphertexts;
    }

    /** Opens them with exactly a quorum's releases, which the caller has verified, and leaves out the wrong ones. */
    public OpenBlinds open(List<ProvedShares> releases) {
        ThresholdKey key = ciphertexts.key();
        List<Points> shares = releases.stream()
                .map(release -> release.shares().decode(blinds.size()).orElseThrow())
                .toList();
        Elements keys = Elements.of(
                new Quorum(key, releases.stream().map(ProvedShares::validator).toList()).combine(shares));
        List<Scalar> opened = new ArrayList<>();
        for (int i = 0; i < blinds.size(); i++) {
            Ciphertext sealed = blinds.get(i).sealed();
            opened.add(Scalar.reduce(Tdh2.unmask(sealed.u(), keys.get(i), sealed.body())));
        }
        Elements images = Elements.of(Group.standard().generator().multiply(opened));
        List<Optional<Scalar>> values = new ArrayList<>(Collections.nCopies(key.validators(), Optional.empty()));
        for (int i = 0; i < blinds.size(); i++) {
            if (images.get(i).equals(blinds.get(i).key())) {
                values.set(blinds.get(i).validator() - 1, Optional.of(opened.get(i)));
            }
        }
        return new OpenBlinds(List.copyOf(values), List.copyOf(releases));
    }
}
