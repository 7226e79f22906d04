package gavel.client;

import gavel.client.net.Call;
import gavel.client.net.Reply;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.Urls;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.log.OrderReply;
import gavel.wire.MalformedException;
import gavel.wire.Wire;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Gives the exchange's orders. Each is safe to give again. Thread-safe. */
public final class Exchange {
    private record Said(Outcome outcome, boolean proven) {}

    private final Client client;
    private final Cluster cluster;
    private final SigningKey key;

    Exchange(Client client, SigningKey key) {
        if (!key.verifyingKey().equals(client.cluster().roster().exchange())) {
            throw new IllegalArgumentException("this is not the exchange's key in the cluster file");
        }
        this.client = client;
        this.cluster = client.cluster();
        this.key = key;
    }

    /** Seals the reserves on this machine, one for each lot in order, and lists the auction. */
    public CompletableFuture<Outcome> list(Listing listing, List<Money> reserves) {
        Sealer sealer = new Sealer(cluster, listing.id(cluster));
        return order(new Instruction.ListAuction(listing, sealer.reserves(reserves, new SecureRandom())));
    }

    /** Signs the instruction, and sends it until its outcome is certain or the future is cancelled. */
    public CompletableFuture<Outcome> order(Instruction instruction) {
        Order order = Order.sign(cluster, key, Times.nowNs(), instruction);
        Call call = Call.post(Urls.ORDERS, Wire.encode(order));
        return Futures.map(
                new Inquiry<>(client, 0, call, reply -> read(order, reply))
                        .patiently()
                        .provenOrAgreed(Said::proven),
                Said::outcome);
    }

    private Said read(Order order, Reply reply) {
        OrderReply said = reply.as(OrderReply.class);
        if (said.outcome() instanceof Outcome.Refused refused && refused.refusal() == Refusal.BUSY) {
            throw new MalformedException(refused.explanation());
        }
        return said.proof()
                .flatMap(commit -> commit.outcome(cluster, order))
                .map(outcome -> new Said(outcome, true))
                .orElseGet(() -> new Said(said.outcome(), false));
    }
}
