package gavel.core.opening;

import static gavel.core.opening.Forgeries.wrong;
import static gavel.core.opening.Openings.DAY;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import gavel.core.message.OpeningMessage.Whole;
import gavel.crypto.group.Element;
import gavel.protocol.opening.Combination;
import gavel.protocol.opening.Form;
import gavel.protocol.opening.Openable;
import gavel.protocol.opening.Opened;
import gavel.protocol.opening.OpenedChunk;
import gavel.protocol.opening.Testimony;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** What an opening leaves behind proves that opening to others, and no other. */
class EvidenceTest {
    private final Openings all = new Openings(DAY, 1);

    @Test
    void testimonyHoldsOnlyForItsOwnVerdictsAuctionShardAndChunk() {
        all.close();
        all.assertOpensWithin(ofSeconds(1));
        Whole whole = all.sent(Whole.class).stream()
                .map(sent -> (Whole) sent.message())
                .filter(one -> one.chunk().lane().equals(Optional.of(Day.FLAWED)))
                .findFirst()
                .orElseThrow();
        Testimony real = whole.testimony().orElseThrow();
        var moved = new Testimony(new Openable(6, List.of(0, 1, 2, 3)), real.sums(), real.endorsements());
        Blinds blinds = new Blinds(all.member(1).self, all.auction);
        blinds.refresh();
        IntFunction<Element> keys = blinds.shareKeys(Form.BLINDED);
        Combination right = whole.combination();
        var elsewhere =
                new Combination(right.chunk().next(), right.skipped(), right.form(), right.claim(), right.proofs());

        assertThat(proves(real, DAY.id, 0, right, keys)).isTrue();
        assertThat(proves(moved, DAY.id, 0, right, keys)).isFalse();
        assertThat(proves(real, Digest.ZERO, 0, right, keys)).isFalse();
        assertThat(proves(real, DAY.id, 1, right, keys)).isFalse();
        assertThat(proves(real, DAY.id, 0, elsewhere, keys)).isFalse();
    }

    private static boolean proves(
            Testimony word, Digest auction, int shard, Combination combination, IntFunction<Element> keys) {
        return Testimony.provesAll(DAY.cluster, auction, shard, List.of(new Testimony.Case(combination, word, keys)));
    }

    @Test
    void anAuditorOpensTheCutFromStoredEvidenceAndFromNothingElse() {
        all.close();
        all.assertOpensWithin(ofSeconds(1));
        List<OpenedChunk> evidence = all.evidence(5);
        DAY.assertRight(audit(evidence));

        Combination first = evidence.getFirst().combination();
        evidence.set(
                0,
                new OpenedChunk(
                        new Combination(
                                first.chunk(), first.skipped(), first.form(), wrong(first.claim()), first.proofs()),
                        evidence.getFirst().blinds()));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> audit(evidence))
                .withMessageContaining(first.chunk() + " is not proved");
        evidence.removeFirst();
        assertThatIllegalArgumentException()
                .isThrownBy(() -> audit(evidence))
                .withMessageContaining(first.chunk() + " is missing");
    }

    private static Opened audit(List<OpenedChunk> evidence) {
        return Opened.verify(DAY.cluster, DAY.id, DAY.lanes, _ -> false, DAY.reserves, evidence);
    }
}
