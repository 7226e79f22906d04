package gavel.core.log;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import java.util.Set;

/**
 * The orders of one kind that the same keys give. Each source has places and turns of its own, so a heap or a stream of orders holds up
 * only itself. Anyone can add a signature, so only those that count for the order tell its source.
 */
record Source(Set<VerifyingKey> keys, Class<? extends Instruction> kind) {
    static Source of(Order order, Cluster cluster, Ledger ledger) {
        Instruction instruction = order.instruction();
        return new Source(ledger.exchangeKeys().able(order.keys(cluster), instruction), instruction.getClass());
    }
}
