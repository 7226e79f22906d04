package gavel.sim;

import static gavel.sim.world.Agenda.MS;
import static gavel.sim.world.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.message.CloseMessage;
import gavel.core.receipt.ClientRequest;
import gavel.core.receipt.Sender;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExclusionTest extends OnFourMachines {
    private final Entries timely = bid(day, anna, 1);
    private final Entries late = bid(day, anna, 1);

    ExclusionTest() {
        assertThat(send(1, day, timely)).isEqualTo("receipt");
        run(60 * SECOND + 100 * MS);
    }

    @Test
    void oneValidatorProvesJustTheLateEntriesOfARequest() {
        Answers answers = sendForProof(Entries.concat(List.of(timely, late)));

        assertThat(answers.late()).containsExactly(1);
        assertThat(proves(answers, late)).isTrue();
        assertThat(proves(answers, timely)).isFalse();
    }

    @Test
    void peersDoNotSignAwayAnEntryThatIsInTheCut() {
        Answers lie = Answers.all(1, ClientRequest.refusal(Reason.CLOSED));
        Answers answers = ask(LAST, (validator, then) -> validator.proveLate(day.auction(), timely, lie, then));

        assertThat(answers.exclusion()).isEmpty();
    }

    @Test
    void theRefusalComesWithoutAProofIfPeersAreSilent() {
        var _ = withhold(CloseMessage.Excluded.class);
        Answers answers = sendForProof(late);

        assertThat(word(answers)).isEqualTo("closed");
        assertThat(answers.exclusion()).isEmpty();
    }

    private Answers sendForProof(Entries entries) {
        return ask(
                LAST,
                (validator, then) -> validator.submit(
                        day.auction(),
                        entries,
                        new Sender(1, true),
                        answers -> validator.proveLate(day.auction(), entries, answers, then)));
    }

    private boolean proves(Answers answers, Entries entry) {
        return answers.exclusion().orElseThrow().proves(KEYS.cluster(), day.auction(), 0, List.of(slot(day, entry)));
    }
}
