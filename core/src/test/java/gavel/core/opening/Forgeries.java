package gavel.core.opening;

import gavel.protocol.opening.OpenedBundle;
import gavel.crypto.group.Element;
import gavel.crypto.tdh2.Claim;
import gavel.crypto.tdh2.Elements;
import gavel.protocol.bid.Content;
import gavel.protocol.opening.Combination;
import gavel.protocol.opening.OpenedHeads;
import java.util.Collections;
import java.util.Optional;

/** Values of the right shape that no honest validator would send. */
final class Forgeries {
    private Forgeries() {}

    /** Valid points, one of them wrong. */
    static Elements wrong(Elements elements) {
        byte[] packed = elements.size() == 0
                ? new byte[Element.SIZE]
                : elements.packed().clone();
        Element.GENERATOR.write(packed, 0);
        return new Elements(packed);
    }

    static Combination wrong(Combination right) {
        return new Combination(right.chunk(), right.skipped(), right.form(), wrong(right.claim()), right.proofs());
    }

    static Claim wrong(Claim claim) {
        return new Claim(claim.key(), wrong(claim.elements()));
    }

    static OpenedBundle wrong(OpenedBundle right) {
return new OpenedBundle(right.chunks(), right.heads().stream().map(Forgeries::wrong).toList());
}

private static OpenedHeads wrong(OpenedHeads heads) {
        return OpenedHeads.of(
                Collections.nCopies(heads.all().size(), new OpenedHeads.Head(new Content(0, 0), Optional.empty())));
    }
}
