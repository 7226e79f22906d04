package gavel.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlacesTest {
    private final Places places = new Places(100);

    @Test
    void neitherStrangersAtManyAddressesNorOneAccountKeepATraderOut() {
        assertThat(IntStream.range(0, 1_000)
                        .filter(address -> places.take(address, true).isPresent()))
                .hasSize(100);
        assertThat(takeAll("greedy")).hasSizeLessThan(50);
        assertThat(places.take("trader", false)).isPresent();
    }

    @Test
    void itHasABoundAndPlacesComeBack() {
        List<Runnable> taken = IntStream.range(0, 1_000)
                .boxed()
                .flatMap(account -> takeAll(account).stream())
                .toList();
        assertThat(taken).hasSize(200);
        taken.forEach(Runnable::run);
        assertThat(takeAll("another")).hasSize(100);
    }

    private List<Runnable> takeAll(Object account) {
        return Stream.generate(() -> places.take(account, false))
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow)
                .toList();
    }
}
