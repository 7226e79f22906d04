package gavel.core.opening;

import static gavel.core.opening.Openings.DAY;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.message.OpeningMessage.Keys;
import gavel.core.opening.Openings.Sent;
import gavel.crypto.group.Group;
import gavel.crypto.group.Scalar;
import gavel.crypto.group.Weights;
import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.KeyCheck;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A sum under secret weights does not take constant time, so a liar on a witness's machine may learn them. */
class ReadWeightsTest {
    private static final int LIAR = 2;
    private static final int SEED_SIZE = 32;

    /** Every seed that is drawn while the liar watches is one that it knows. */
    @SuppressWarnings("serial")
    private static final class Watched extends Random {
        boolean isWatched = true;

        Watched() {
            super(1);
        }

        @Override
        public void nextBytes(byte[] bytes) {
            super.nextBytes(bytes);
            if (isWatched && bytes.length == SEED_SIZE) {
                Arrays.fill(bytes, (byte) 0);
            }
        }
    }

    @Test
    void aLiarThatKnowsEveryWeightDrawnSoFarCannotPassOffWrongKeys() {
        Watched random = new Watched();
        Openings all = new Openings(DAY, random);
        all.tamper = sent -> {
            if (sent.from() == LIAR && sent.message() instanceof Keys(var auction, var chunks, var keys)) {
                random.isWatched = false;
                List<Elements> forged =
                        keys.stream().map(ReadWeightsTest::forge).toList();
                return new Sent(LIAR, sent.to(), new Keys(auction, chunks, forged));
            }
            return sent;
        };
        all.close();
        all.assertOpensWithin(ofSeconds(2), 1, 3, 4, 5, 6, 7);
        assertThat(random.isWatched).isFalse();
    }

    /** Gives the first two keys errors that cancel under the known weights. */
    private static Elements forge(Elements keys) {
        if (keys.size() < 2) {
            return keys;
        }
        List<Scalar> weights = Weights.deriveShort(new byte[SEED_SIZE], 2);
        List<Scalar> errors = new ArrayList<>(Collections.nCopies(keys.size(), Scalar.ZERO));
        errors.set(0, weights.get(1));
        errors.set(1, weights.get(0).negate());
        Group group = Group.standard();
        Elements forged =
                Elements.of(group.decode(keys.packed()).add(group.generator().multiply(errors)));
        assertThat(KeyCheck.allPass(List.of(new KeyCheck.Run(keys, keys, Scalar.ZERO, forged)), new Watched()))
                .isTrue();
        return forged;
    }
}
