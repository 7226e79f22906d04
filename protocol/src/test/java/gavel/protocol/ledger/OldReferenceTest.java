package gavel.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.Money;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class OldReferenceTest {
    private final OrderMemory memory = new OrderMemory();

    @Test
    @ExpectedToFail(value = "only the latest references are kept", withExceptions = AssertionError.class)
    void aCreditIsNotMadeAgainHoweverManyHaveFollowedIt() {
        for (int number = 0; number <= OrderMemory.MAX_REFERENCES; number++) {
            credit(number).effect().run();
        }
        assertThat(credit(0).outcome()).isNotEqualTo(new Outcome.Applied());
    }

    private Ruling credit(int number) {
        var credit = new Instruction.Credit("bank-" + number, List.of(new Instruction.Transfer("anna", new Money(1))));
        return memory.once(credit.reference(), credit, () -> Ruling.applied(() -> {}));
    }
}
