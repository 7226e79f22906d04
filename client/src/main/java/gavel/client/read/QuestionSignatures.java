package gavel.client.read;

import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.protocol.api.EntryQuestion;
import gavel.wire.Digest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A key signs the same words in every read of an auction's entries, so a client keeps the signatures. Thread-safe. */
public final class QuestionSignatures {
    /** About 20 MB. */
    private static final int MOST = 8_192;

    private record Asker(Digest auction, VerifyingKey key) {}

    private final Map<Asker, List<Signature>> made = new ConcurrentHashMap<>();

    /** One for each validator, in their order. */
    List<Signature> of(Cluster cluster, Digest auction, SigningKey key) {
        if (made.size() > MOST) {
            made.clear();
        }
        return made.computeIfAbsent(
                new Asker(auction, key.verifyingKey()), _ -> EntryQuestion.signatures(cluster, auction, key));
    }
}
