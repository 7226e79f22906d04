package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Futures;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.api.Balance;
import gavel.protocol.file.KeyFile;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Every sequence of three orders about one account's key, each on an account of its own. A command exits with 0 exactly if the ledger
 * then has the key that it named, and only a draft that another order has passed may fail.
 */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ThreeOrdersTest extends Market {
    private static final int STEPS = 3;
    private static final int AT_ONCE = 8;
    private static final SecureRandom RANDOM = new SecureRandom();

    private enum Way {
        PLANNED,

        /** A revocation whose signer finds no quorum to give the log's height. */
        WITHOUT_HEIGHT,

        /** A revocation that was drafted before the first of the three. */
        EARLY_DRAFT,

        /** The first command again, or else a planned change that is drafted and sent at once. */
        REPEAT
    }

    private record Given(String command, String key, boolean isDraft) {}

    private final class Story {
        final String account;
        final List<Way> ways = new ArrayList<>();
        final List<Given> early = new ArrayList<>();
        final List<Given> given = new ArrayList<>();
        final List<Ran> ran = new ArrayList<>();
        String key = newKey();

        Story(int number) {
            account = "a" + number;
            for (int rest = number; ways.size() < STEPS; rest /= Way.values().length) {
                ways.add(Way.values()[rest % Way.values().length]);
            }
        }

        Story withEarlyDrafts() {
            ways.stream().filter(Way.EARLY_DRAFT::equals).forEach(_ -> early.add(draft("--revoke")));
            return this;
        }

        Story give(int step) {
            given.add(
                    switch (ways.get(step)) {
                        case PLANNED -> direct("--planned");
                        case WITHOUT_HEIGHT -> direct("--revoke");
                        case EARLY_DRAFT -> early.removeFirst();
                        case REPEAT -> step == 0 ? draft("--planned") : given.getFirst();
                    });
            ran.add(run(given.getLast().command()));
            return this;
        }

        void check(int step, String now) {
            Given last = given.get(step);
            boolean isNew = !last.key().equals(key);
            boolean mayFail = isNew && step > 0 && (last.isDraft() || ways.get(step) == Way.REPEAT);
            // A lapsed draft's refusal is an order too, but the key that it repeats still stands.
            assertThat(now).as("%s: %s", ways, ran).isEqualTo(mayFail ? key : last.key());
            assertThat(ran.get(step).exit()).as("%s: %s", ways, ran).isEqualTo(mayFail ? Exit.FAILED.code() : 0);
            key = now;
        }

        private Given direct(String how) {
            String next = newKey();
            return new Given("exchange change-key %s %s %s".formatted(account, next, how), next, false);
        }

        private Given draft(String how) {
            Given direct = direct(how);
            Path file = folder.resolve(direct.key() + ".order");
            ok(direct.command() + " --draft %s", file);
            ok("exchange sign %s", file);
            return new Given("exchange send " + file, direct.key(), true);
        }
    }

    @Test
    void theLastGivenStandsAndEachExitCodeMatchesTheLedger() throws IOException {
        name = "three";
        List<Story> stories = IntStream.range(0, Math.powExact(Way.values().length, STEPS))
                .mapToObj(Story::new)
                .toList();
        ok(
                "exchange enrol %s",
                file(
                        "accounts",
                        stories.stream()
                                .map(story -> story.account + "," + story.key + "\n")
                                .collect(Collectors.joining("", "account,key\n", ""))));
        var _ = stories.stream()
                .gather(Gatherers.mapConcurrent(AT_ONCE, Story::withEarlyDrafts))
                .toList();

        for (int step = 0; step < STEPS; step++) {
            int at = step;
            var _ = give(stories, at, false);
            var _ = weather.with(Weather.Fault.NO_HEIGHT, () -> give(stories, at, true));
            Map<String, String> keys = withCluster(client -> Futures.await(client.reader()
                            .balances(KeyFile.read(cluster.folder().exchangeKeyFile()), Optional.empty())))
                    .stream()
                    .collect(Collectors.toMap(Balance::account, it -> it.key().toString()));
            stories.forEach(story -> story.check(at, keys.getOrDefault(story.account, "")));
        }
    }

    private static List<Story> give(List<Story> stories, int step, boolean withoutHeight) {
        return stories.stream()
                .filter(story -> (story.ways.get(step) == Way.WITHOUT_HEIGHT) == withoutHeight)
                .gather(Gatherers.mapConcurrent(AT_ONCE, story -> story.give(step)))
                .toList();
    }

    private static String newKey() {
        return SigningKey.generate(RANDOM).verifyingKey().toString();
    }
}
