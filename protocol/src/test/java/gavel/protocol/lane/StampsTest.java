package gavel.protocol.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StampsTest {
    private static final int HEIGHT = 60;

    @Test
    void eachBatchHasTheEarliestStampGivenForItOrAbove() {
        Random random = new Random(1);
        for (int lane = 0; lane < 50; lane++) {
            Stamps<Stamp> stamps = new Stamps<>();
            List<Stamp> given = new ArrayList<>();
            for (int i = 0; i < 100; i++) {
                int number = 1 + random.nextInt(HEIGHT);
                Stamp stamp = new Stamp(number, 3L * number + random.nextInt(20));
                boolean isNews = earliest(given, number).orElse(Long.MAX_VALUE) > stamp.stampNs();
                assertThat(stamps.add(stamp)).isEqualTo(isNews);
                given.add(stamp);
            }
            for (int number = 1; number <= HEIGHT + 1; number++) {
                assertThat(stamps.of(number).map(Stamp::stampNs)).isEqualTo(earliest(given, number));
            }
            assertThat(stamps.all()).extracting(Stamp::stampNs).isSorted().doesNotHaveDuplicates();
            assertThat(stamps.all()).extracting(Stamp::number).isSorted().doesNotHaveDuplicates();
        }
    }

    private static Optional<Long> earliest(List<Stamp> given, int number) {
        return given.stream()
                .filter(stamp -> stamp.number() >= number)
                .map(Stamp::stampNs)
                .min(Long::compare);
    }
}
