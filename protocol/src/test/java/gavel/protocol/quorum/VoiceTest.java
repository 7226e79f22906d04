package gavel.protocol.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.Roster;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VoiceTest {
    private final AtomicInteger comparisons = new AtomicInteger();

    private record Counted(int validator, Boots boots, AtomicInteger comparisons) implements Voice {
        @Override
        public boolean agreesWith(Voice other) {
            assertThat(comparisons.incrementAndGet()).as("comparisons").isLessThan(100_000);
            return Voice.super.agreesWith(other);
        }
    }

    private record Plain(int validator, Boots boots) implements Voice {}

    @Test
    void findsAsManyAsTryingEverySubsetDoes() {
        Random random = new Random(1);
        for (int round = 0; round < 3000; round++) {
            int validators = random.nextInt(2, 12);
            int rarity = random.nextInt(1, 12);
            List<Voice> voices = new ArrayList<>();
            for (int left = random.nextInt(1, 14); left > 0; left--) {
                voices.add(new Plain(
                        random.nextInt(validators) + 1,
                        new Boots(IntStream.range(0, validators)
                                .mapToObj(_ -> random.nextInt(rarity) == 0 ? random.nextInt(3) : 0)
                                .toList())));
            }
            int most = most(voices);

            assertThat(Voice.choose(voices, most + 1)).isEmpty();
            for (int count = 1; count <= most; count++) {
                List<Voice> chosen = Voice.choose(voices, count).orElseThrow();
                assertThat(chosen).hasSize(count).isSubsetOf(voices);
                assertThat(most(chosen)).isEqualTo(count);
            }
        }
    }

    @Test
    void prefersTheFirstVoices() {
        List<Voice> voices = IntStream.of(3, 1, 4, 2)
                .<Voice>mapToObj(validator -> new Plain(validator, Boots.none(4)))
                .toList();

        assertThat(Voice.choose(voices, 3)).contains(voices.subList(0, 3));
    }

    @Test
    void liarsWhoEachDisputeAnotherValidatorCostOneLookAtEachPair() {
        int validators = Roster.MAX_VALIDATORS;
        List<Voice> voices = new ArrayList<>();
        for (int validator = 1; validator < validators; validator++) {
            Boots none = Boots.none(validators);
            voices.add(new Counted(validator, validator > 20 ? none.with(validator - 10, 1) : none, comparisons));
        }

        assertThat(Voice.choose(voices, 21)).isEmpty();
        assertThat(comparisons).hasValueLessThan(validators * validators);
    }

    @Test
    void manyBootsOfEachValidatorAreSearchedQuickly() {
        List<Voice> voices = new ArrayList<>();
        for (int boot = 0; boot < 8; boot++) {
            for (int validator = 1; validator <= 14; validator++) {
                voices.add(new Counted(
                        validator, Boots.none(21).with(validator, boot).with(15, 1), comparisons));
            }
        }
        voices.add(new Counted(15, Boots.none(21), comparisons));

        assertThat(Voice.choose(voices, 15)).isEmpty();
        assertThat(Voice.choose(voices, 14)).isPresent();
    }

    private static int most(List<Voice> voices) {
        if (voices.isEmpty()) {
            return 0;
        }
        List<Voice> rest = voices.subList(1, voices.size());
        return Math.max(
                most(rest),
                1 + most(rest.stream().filter(voices.getFirst()::agreesWith).toList()));
    }
}
