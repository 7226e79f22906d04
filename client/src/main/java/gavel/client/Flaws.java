package gavel.client;

import gavel.crypto.sign.SignatureBatch;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.Tdh2;
import gavel.protocol.Cluster;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Labels;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The refusals that a client can check for itself, and so need not have other validators confirm. */
final class Flaws {
    private Flaws() {}

    static boolean canCheck(Reason reason) {
        return reason == Reason.BAD_SIGNATURE || reason == Reason.BAD_PROOF;
    }

    /** What is wrong with the bytes of each entry, if anything is. */
    static List<Optional<Reason>> of(Cluster cluster, Digest auction, int shard, Entries entries) {
        SignatureBatch signatures = new SignatureBatch();
        List<Digest> labels = new ArrayList<>();
        List<Ciphertext> ciphertexts = new ArrayList<>();
        for (int i = 0; i < entries.count(); i++) {
            Digest slot = entries.slot(auction, shard, i);
            entries.addSignature(signatures, slot, i);
            labels.add(Labels.bid(slot));
            ciphertexts.add(entries.ciphertext(i));
        }
        BitSet signed = signatures.verify();
        BitSet proved = Tdh2.check(cluster.key(), labels, ciphertexts).valid();
        return IntStream.range(0, entries.count())
                .mapToObj(i -> flaw(signed.get(i), proved.get(i) || entries.isWithdrawal(i)))
                .toList();
    }

    private static Optional<Reason> flaw(boolean signed, boolean proved) {
        if (!signed) {
            return Optional.of(Reason.BAD_SIGNATURE);
        }
        return proved ? Optional.empty() : Optional.of(Reason.BAD_PROOF);
    }
}
