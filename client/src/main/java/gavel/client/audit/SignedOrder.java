package gavel.client.audit;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.protocol.ledger.ExchangeKeys;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.log.Block;
import java.util.List;
import java.util.Optional;

/**
 * One of the exchange's orders in an audited stretch of the log.
 *
 * @param kind the name of its instruction's class
 * @param repeated whether an earlier order had done it all, so that it changed nothing
 */
public record SignedOrder(
        long height, long issuedNs, String kind, boolean refused, boolean repeated, List<Signer> signers) {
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
                .flatMap(block -> in(block, cluster, keys).stream())
                .toList();
    }

    static Optional<SignedOrder> in(Block block, Cluster cluster, ExchangeKeys keys) {
        return block.body()
                .order()
                .map(order -> new SignedOrder(
                        block.height(),
                        order.issuedNs(),
                        order.instruction().getClass().getSimpleName(),
                        outcome(block) instanceof Outcome.Refused,
                        outcome(block).isRepeat(),
                        order.keys(cluster).stream()
                                .map(key -> Signer.of(keys, key))
                                .toList()));
    }

    static Outcome outcome(Block withOrder) {
        return withOrder.commit().header().decision().orElseThrow().outcome();
    }
}
