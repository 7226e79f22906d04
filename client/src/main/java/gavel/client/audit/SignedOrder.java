package gavel.client.audit;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.protocol.ledger.ExchangeKeys;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.log.Block;
import java.util.List;

/**
 * One of the exchange's orders in an audited stretch of the log.
 *
 * @param kind the name of its instruction's class
 */
public record SignedOrder(long height, long issuedNs, String kind, boolean refused, List<Signer> signers) {
    /** Its name is that of its grant, or else "root", or "unknown" for a key that the stretch does not know. */
    public record Signer(String name, VerifyingKey key) {
        public static Signer of(ExchangeKeys keys, VerifyingKey key) {
            return new Signer(
                    keys.grant(key).map(ExchangeKeys.Grant::name).orElse(keys.knows(key) ? "root" : "unknown"), key);
        }

        @Override
        public String toString() {
            return name + " (" + key.toString().substring(0, 8) + ")";
        }
    }

    static List<SignedOrder> in(List<Block> blocks, Cluster cluster, ExchangeKeys keys) {
        return blocks.stream()
                .flatMap(block -> block.body().order().stream()
                        .map(order -> new SignedOrder(
                                block.height(),
                                order.issuedNs(),
                                order.instruction().getClass().getSimpleName(),
                                block.commit().header().decision().orElseThrow().outcome() instanceof Outcome.Refused,
                                order.keys(cluster).stream()
                                        .map(key -> Signer.of(keys, key))
                                        .toList())))
                .toList();
    }
}
