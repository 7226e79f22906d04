package gavel.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Generated requests to every route and to the UDP port. The validators must live and log no bug, another account's bids must get
 * their receipts, and every logged order must verify. {@code -Dgavel.seed} and {@code -Dgavel.rounds} choose another run.
 */
class HostileClientsTest {
    private static final long SEED = Long.getLong("gavel.seed", 1);
    private static final int ROUNDS = Integer.getInteger("gavel.rounds", 48);

    @Test
    void noRequestStopsAValidatorOrForgesAnOrder(@TempDir Path folder) throws Exception {
        try (Target target = new Target(folder, SEED)) {
            target.fill();
            Attacker attacker = new Attacker(target);
            Dice seeds = new Dice(SEED);
            for (int round = 0; round < ROUNDS; round++) {
                try {
                    target.requireLoggedOrdersVerify();
                    target.keepClosing();
                    attacker.play(round, new Dice(seeds.nextLong()));
                } catch (Exception e) {
                    target.requireHealth();
                    throw e;
                }
            }
            target.requireReceipt();
            target.requireLoggedOrdersVerify();
            assertThat(attacker.answered()).as("how far the requests reached").isGreaterThan(0.5);
        }
    }
}
