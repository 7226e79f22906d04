package gavel.protocol.bid;

import gavel.crypto.sign.SignatureBatch;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.Tdh2;
import gavel.crypto.tdh2.ThresholdKey;
import gavel.protocol.api.Reason;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** What can be held against an entry from its bytes alone: its signature, and then a bid's proof. */
public record Scrutiny(ThresholdKey key, Digest auction, int shard) {
    public record Finding(Digest slot, Optional<Reason> flaw) {}

    /** A finding for each entry, in order. */
    public List<Finding> of(Entries entries) {
        List<Digest> slots = new ArrayList<>();
        SignatureBatch signatures = new SignatureBatch();
        for (int i = 0; i < entries.count(); i++) {
            slots.add(entries.slot(auction, shard, i));
            entries.addSignature(signatures, slots.getLast(), i);
        }
        BitSet signed = signatures.verify();
        List<Digest> labels = new ArrayList<>();
        List<Ciphertext> ciphertexts = new ArrayList<>();
        signed.stream().filter(entries::isSealed).forEach(i -> {
            labels.add(Labels.bid(slots.get(i)));
            ciphertexts.add(entries.ciphertext(i));
        });
        BitSet proved = Tdh2.check(key, labels, ciphertexts).valid();
        List<Finding> findings = new ArrayList<>();
        for (int i = 0, bid = 0; i < entries.count(); i++) {
            Optional<Reason> flaw = Optional.empty();
            if (!signed.get(i)) {
                flaw = Optional.of(Reason.BAD_SIGNATURE);
            } else if (entries.isSealed(i) && !proved.get(bid++)) {
                flaw = Optional.of(Reason.BAD_PROOF);
            }
            findings.add(new Finding(slots.get(i), flaw));
        }
        return findings;
    }
}
