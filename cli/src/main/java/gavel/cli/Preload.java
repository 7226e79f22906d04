package gavel.cli;

import gavel.client.Network;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Fact;
import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SignatureBatch;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.api.Answers;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.Json;
import gavel.protocol.file.KeyFile;
import gavel.protocol.roll.Extract;
import gavel.protocol.roll.RollQuestion;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.security.SecureRandom;
import java.util.List;

/** A short command spends most of its time on first uses. These make them side by side, while its words are parsed. */
final class Preload {
    private Preload() {}

    static void forAnyCommand() {
        start(Network::preload);
        start(() -> {
            var _ = Json.mapper().readerFor(ClusterFile.class);
            var _ = Json.mapper().readerFor(AccountFolder.Owner.class);
            var _ = Json.mapper().readerFor(KeyFile.class);
        });
    }

    /** Call it once the Vector API is loaded. */
    static void forBids() {
        start(() -> {
            arithmetic();
            List.of(RollQuestion.class, Extract.class, Fact.Batch.class, Answers.class)
                    .forEach(Wire::prepare);
        });
    }

    /** Builds the tables that signing and checking need, with a key that is thrown away. */
    private static void arithmetic() {
        SigningKey key = SigningKey.generate(new SecureRandom());
        SignatureBatch batch = new SignatureBatch();
        Signature signature = key.sign(Digest.ZERO);
        batch.add(key.verifyingKey(), Digest.ZERO, signature);
        batch.add(key.verifyingKey(), Digest.ZERO, signature);
        batch.verify();
    }

    private static void start(Runnable work) {
        Thread.ofPlatform().daemon().start(work);
    }
}
