package gavel.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.exchange.ReserveSealing;
import gavel.crypto.sign.SigningKey;
import gavel.hostile.RawConnection.Protocol;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.Urls;
import gavel.protocol.ledger.Order;
import gavel.protocol.log.OrderReply;
import gavel.wire.MalformedException;
import gavel.wire.Wire;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class LargestListingTest {
    /** They take a little over half of the memory that clients have on a small heap. */
    private static final int WAITING_REQUESTS = 8_000;

    @Test
    @ExpectedToFail(
            value = "the exchange's connection counts as a stranger's, and gives way to any account",
            withExceptions = AssertionError.class)
    void itIsAnsweredWhileAnAccountHoldsHalfOfTheMemory(@TempDir Path folder) throws Exception {
        try (Target target = new Target(folder, 1)) {
            target.enrol();
            Ask listing = Ask.get(Urls.ORDERS).posting(Wire.encode(largestListing(target)));
            try (RawConnection account = new RawConnection(target.cluster, Target.VICTIM, Protocol.HTTP2);
                    RawConnection exchange = new RawConnection(target.cluster, Target.VICTIM, Protocol.FRAMES)) {
                // This waits until the validator knows the account.
                var _ = account.ask(Ask.get(Urls.HEIGHT));
                new Attacker(target).prove(account);
                for (int i = 0; i < WAITING_REQUESTS; i++) {
                    account.send(Ask.get(Urls.ORDERS).posting(new byte[2]), false);
                }
                var _ = account.ask(Ask.get(Urls.CONNECTION));

                assertThat(isAnswered(exchange, listing)).isTrue();
            }
        }
    }

    private static boolean isAnswered(RawConnection connection, Ask ask) {
        try {
            var _ = Wire.decode(OrderReply.class, connection.ask(ask));
            return true;
        } catch (IOException | MalformedException _) {
            return false;
        }
    }

    private static Order largestListing(Target target) throws Exception {
        SigningKey root = target.keys.getFirst();
        Listing listing = new Listing(
                "largest",
                Target.nowNs() + Duration.ofDays(1).toNanos(),
                IntStream.range(0, Listing.MAX_LOTS)
                        .mapToObj(i -> Listing.Lot.named("%064d".formatted(i)))
                        .toList());
        var reserves = Collections.nCopies(Listing.MAX_LOTS, Money.ZERO);
        var terms = ReserveSealing.terms(target.cluster, root, ReserveSealing.UNKEPT_SALT, listing, reserves);
        return Order.sign(
                target.cluster, root, Target.nowNs(), new Order.After(target.requireLoggedOrdersVerify(), terms));
    }
}
