package gavel.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Generated histories that the model rejects, though the trader is told truly what stands. journal/oracle.md traces each. */
class ModelDifferencesTest {
    private static final String HISTORIES = """
            main> place north 50; drop_north; postpone; main> withdraw north; main> place north 50
            main> place DE 20x60 peak; main held> place DE 27x67 base #1; main> add DE 58x98 peak
            main> set north 50 a; main> set north 50 a #2; main java held> place north 50 #1, north 40 #2; main> place north 30; main> list
            other> set north 20, north 40; suspend; postpone; main> place north 20; other unread> place north 40
            main lost_receipt> set north 40; main outage> place north 47; main> resend; main> list
            main> place DE 20x60; set_clock; other> withdraw DE; main outage> replace DE 40x80; main> place DE 40x80
            main> set north 30; other> add north 42; restart; main unread> withdraw north
            """;

    @Test
    @ExpectedToFail(value = "the model allows less than the product does", withExceptions = AssertionError.class)
    void theModelAllowsThem() {
        assertThat(HISTORIES.lines())
                .allSatisfy(history -> assertThat(Oracle.MONEY.examine(Transcript.steps(history.replace(';', '\n'))))
                        .isEmpty());
    }
}
