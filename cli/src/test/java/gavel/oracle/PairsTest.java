package gavel.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.oracle.history.Answer;
import gavel.oracle.history.Played;
import gavel.oracle.history.Shown;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Every pair of kinds of instruction, with the first paused at each of its steps until the second has ended. Beside the model's
 * rules, what a confirmed second one asked must be true once all has arrived, whatever the first was.
 */
class PairsTest {
    /**
     * @param words with {@code %d} for a price, which is 60 in the first of a pair and 15 in the second
     * @param asked of the bids that then stand on DE
     */
    private record Kind(String words, Predicate<List<String>> asked) {
        boolean isBook() {
            return words.matches("(set|put_book).*");
        }
    }

    private static final List<Kind> KINDS = List.of(
            new Kind("set DE %dx5 d #1, DE 30x10 a #2, DE 20x20 b #3", List.of("15x5", "20x20", "30x10")::equals),
            new Kind("set", List::isEmpty),
            new Kind("put_book DE %dx20 b #1", List.of("15x20")::equals),
            new Kind("set_border DE %dx20 b #1", List.of("15x20")::equals),
            new Kind("replace DE %dx20 b", bids -> stepsOfB(bids).equals(List.of("15x20"))),
            new Kind("withdraw DE b", bids -> stepsOfB(bids).isEmpty()),
            new Kind("withdraw DE", List::isEmpty),
            new Kind("put DE %dx40 #2", bids -> bids.contains("15x40")),
            new Kind("add DE %dx50 e #4", bids -> bids.contains("15x50")));

    /** The first is paused before its read, after it, with its entries or its commit on their way, and before its receipt. */
    @ParameterizedTest
    @CsvSource({
        "stalled,other",
        "drowsy,other",
        "stalled_entries,other",
        "held,other",
        "held_commit,other",
        "lost_receipt,other",
        "held,main",
        "held_commit,main",
        "lost_receipt,main"
    })
    void theSecondHasTheLastWord(String pause, String machine) {
        for (Kind first : KINDS) {
            if (first.isBook() || !pause.equals("held_commit")) {
                KINDS.forEach(second -> check(
                        "main %s> %s".formatted(pause, first.words().formatted(60)),
                        "%s> %s".formatted(machine, second.words().formatted(15)),
                        second.asked()));
            }
        }
    }

    private static void check(String first, String second, Predicate<List<String>> asked) {
        List<Played> played = Transcript.check(
                String.join("\n", "main> set DE 30x10 a #1, DE 20x20 b #2, north 30", first, second, "arrive"));
        List<String> standing = played.getLast().standing().orElseThrow().stream()
                .map(Shown::words)
                .filter(bid -> bid.startsWith("DE "))
                .map(bid -> bid.substring("DE ".length()))
                .sorted()
                .toList();
        assertThat(played.get(2).answer().verdict() != Answer.Verdict.CONFIRMED || asked.test(standing))
                .as(() -> Oracle.transcript(played))
                .isTrue();
    }

    private static List<String> stepsOfB(List<String> bids) {
        return bids.stream().filter(bid -> bid.endsWith("x20")).toList();
    }
}
