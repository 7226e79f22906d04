package gavel.node.port;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An item's letters are its party and its connection, and its digit is its weight. */
class ArrivalOrderTest {
    private final ArrivalOrder<String> queue = new ArrivalOrder<>(
            2, item -> item.charAt(2) - '0', List.of(item -> item.charAt(0), item -> item.charAt(1)));

    @Test
    void furtherConnectionsGainAPartyNothing() {
        assertThat(served("Aa1", "Ab1", "Ac1", "Ad1", "Be1")).containsExactly("Aa1", "Ab1", "Be1", "Ac1", "Ad1");
    }

    @Test
    void aFloodDelaysTheRestOfItsOwnPartyByTwoHelpings() {
        assertThat(served("Aa2", "Aa2", "Aa2", "Aa2", "Ab1")).containsExactly("Aa2", "Aa2", "Ab1", "Aa2", "Aa2");
    }

    @Test
    void anItemMayBeLargerThanAHelpingAndItsSenderStartsAfresh() {
        assertThat(served("Aa9", "Aa1", "Bb1")).containsExactly("Aa9", "Bb1", "Aa1");
        assertThat(served("Aa1", "Aa1", "Bb1")).containsExactly("Aa1", "Aa1", "Bb1");
    }

    private List<String> served(String... items) {
        List.of(items).forEach(queue::add);
        List<String> served = new ArrayList<>();
        while (!queue.isEmpty()) {
            served.add(queue.remove());
        }
        return served;
    }
}
