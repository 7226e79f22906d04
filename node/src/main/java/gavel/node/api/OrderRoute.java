package gavel.node.api;

import gavel.core.log.Verified;
import gavel.node.port.FairQueue;
import gavel.node.watch.BidMetrics;
import gavel.node.watch.Overload;
import gavel.protocol.api.Limits;
import gavel.protocol.ledger.ExchangeKeys;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.log.OrderReply;
import java.util.Optional;

/**
 * Takes the exchange's orders. Anyone can send one, and decoding can cost far more than sending, so the signature is
 * checked first, on a thread that nothing else waits for.
 */
final class OrderRoute {
    /** So little is decoded whoever signed it, to tell its sender what is malformed. */
    private static final int SMALL_BYTES = 1024;

    private final Backend backend;
    private final BidMetrics metrics;
    private final FairQueue thread;
    private final Bodies bodies = new Bodies(
            Limits.ORDER_BYTES, "an order has at most " + Limits.ORDER_BYTES + " bytes", 3 * Limits.ORDER_BYTES);

    OrderRoute(Backend backend, BidMetrics metrics) {
        this.metrics = metrics;
        this.backend = backend;
        this.thread = backend.queueForOneYieldingThread("api-orders-");
    }

    void order(Request request) {
        bodies.read(request, body -> {
            request.after(
                    Limits.LONGEST_WAIT_MS,
                    () -> request.fail(new Problem(
                            Problem.Kind.NOT_READY, "the order is not logged yet; send the same one again")));
            request.on(thread, () -> check(request, body));
        });
    }

    private void check(Request request, byte[] body) {
        ExchangeKeys keys = backend.ledger().exchangeKeys();
        Verified<Order> order = verify(backend, request, keys, body).orElse(null);
        if (order != null) {
            request.on(backend.orders(), () -> {
                backend.requireRecovered();
                Backend.change(() -> backend.validator().log().order(order, reply -> answer(request, reply)));
            });
            return;
        }
        if (body.length <= SMALL_BYTES) {
            var _ = decode(request, body);
        }
        OrderReply refusal = new OrderReply(new Outcome.Refused(Refusal.BAD_SIGNATURE, ""), Optional.empty());
        if (!Order.namesSigners(body)) {
            request.reply(refusal);
            return;
        }
        // Its key may have been granted a moment ago.
        CurrentLedger.read(backend, request, () -> {
            if (!backend.ledger().exchangeKeys().equals(keys)) {
                throw new Problem(Problem.Kind.NOT_READY, "the exchange's keys have just changed; send it again");
            }
            request.reply(refusal);
        });
    }

    private void answer(Request request, OrderReply reply) {
        if (reply.outcome() instanceof Outcome.Refused(Refusal why, String _) && why == Refusal.BUSY) {
            metrics.overloaded(Overload.ORDERS);
        }
        request.reply(reply);
    }

    /** It is empty unless every signature holds, and one is of a key that the exchange has or once had. */
    static Optional<Verified<Order>> verify(Backend backend, Request request, ExchangeKeys keys, byte[] body) {
        return Order.isWorthDecoding(backend.cluster(), keys, body)
                ? Verified.check(backend.cluster(), decodeCurrent(request, body))
                : Optional.empty();
    }

    /** A retired order gets a problem and no refusal, since the program that sent it could not decode that one. */
    private static Order decodeCurrent(Request request, byte[] body) {
        Order order = decode(request, body);
        if (order.isRetired()) {
            throw new Problem(Problem.Kind.MALFORMED, Refusal.RETIRED.explanation());
        }
        return order;
    }

    private static Order decode(Request request, byte[] body) {
        return request.decode("the order", Order.class, body);
    }
}
